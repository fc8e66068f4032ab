# What proves that two engines have one model

**The problem.** Engines passed for the fleet's model with another template, other parsers, another `params.json`, or old weights. Each time the cause was the
same: what the pod had not seen was taken for equal.

**The rule.** An engine that differs in anything that it shows is refused. One that does not is *proven* only if its pod knows its files and its flags.
A record gains whatever a later engine shows and the first did not, or two engines that differ there would both match it.

## What was tried

| Evidence | Result |
|---|---|
| vLLM's `system_fingerprint` | Not used. By its source it includes the version, the path and the parallelism, so sound engines differ, and it covers no weights, template or parser. |
| The command line, found by the listening port | Used. It takes 0.1 to 0.7 s on a crowded machine, and gives the start time too. A container beside the pod is hidden, so the chart passes its arguments in the URL. |
| Rendered chats, and one-token chats | Used. They show the template, its default variables, the limits on a reply, and whether there are parsers. |
| Logprobs that agree to the last bit | Used, as below. |

These are the logprobs after two prompts of 192 tokens, each sent alone, on vLLM's CPU build in bfloat16 (live):

| Engine | First | Second |
|---|---|---|
| The tests' model | -10.050323 | -10.429754 |
| With no prefix cache, steps of 512 tokens and a smaller window | the same | the same |
| With NIXL | the same | the same |
| Each weight moved by about 0.1% | -10.050852 | -10.396652 |
| RoPE scaled by 1.001, by a flag | -10.380111 | -10.399075 |

The ordinary examination allows 0.06, so exact answers see far more. But they are no proof either way. They miss a weight or a position that no probe touches,
and sound engines on other hardware, or with other parallelism, would differ.

## The choice

KV cache passes between two proven engines, or two with the same exact answers. An export carries its engine's proofs, and a pod that shares none computes the prompt.
The comparison is between the two, and not with the record, so a fleet that moves to other GPUs gets its hand-offs back.

At first, exact answers decided nothing else, and any engine that passed the ordinary examination served. But the README's first deployment leaves remote engines
unproven, so one slip gave wrong replies. Now the record holds exact answers too, and an engine that differs from them is refused, unless both are proven or its URL says `trust=1`.

| How to tell an unlike engine from a busy one | Result |
|---|---|
| It gives one answer twice | Not enough. A steady load can round both calls alike, and such an answer in the record would refuse every idle engine. |
| Its metrics show no request before or after, and no token but ours | Used. A request that shared a step has made a token, or is still there. An engine that counts nothing is never judged. |
| Keep a busy engine out until it is idle | Not used. One that has other clients might never serve. It is asked again whenever its pod has been quiet for 3 s. |

A trusted engine neither sets the record's exact answers nor is held to them. A record never joins one engine's proof to another's exact answers unchecked, or the order of
arrival could let both serve. An engine that is refused is asked again every 10 s, in case it repeated an answer by chance. No GPU has been tried, and one whose kernels are tuned
afresh at each start would need `trust=1`.

**The costs.** The planner does not know of proofs, so between two strangers a shipped prompt is computed twice. An engine that other clients never leave alone may have no exact answers.

**What I got wrong.** I first read the default limit on a reply from the completions route, which always says 16. And I sent the new chats one after another, which took a pod 71 s
to join an engine with a long queue, where a test allows 60.

I also left `--dtype` and the flags that name files to the probes. A model that tested the change then had float16 pass for bfloat16, and a template pass that differs only when thinking is off.
The precision is now compared, and such a file is digested. A flag that names a folder, or a file that the pod cannot read, leaves the engine unproven.

And I forgot that the chart rolls out any change of `engine.args`. With a new parser, it ended the only engine and started one that was refused. The chart now refuses that upgrade while the model has a ready pod.

## Engines that pass, and fail their chats

vLLM's Rust frontend passed all of this and then failed 12 of 12 chats, since it ignores `kv_transfer_params.prompt_token_ids`. The examination now tries that field.

| Option | Result |
|---|---|
| Always send a chat's messages | Not used. Every offer would carry the prompt twice, and a stock engine would render it again. |
| Send them only where the trial fails, and check the prompt that is reported | Used. They are added after a resume's fingerprint is taken, so schedulers need not agree. |
| Close a pod whose chats fail | Not used. Its completions may be sound, and one tenant's bad requests could close every pod. It is only shown as failing. |

The two frontends then served side by side, as proven, and that was wrong. In float32, with the same model and flags (`hermes` and `qwen3`), one greedy or seeded chat got
other tokens from each, since they disagreed on when its grammar applies. The same tokens also got other text and another count of reasoning tokens. So streams that failed over
between them ended with `resume_mismatch`, or with `engine_error` where the plugin's grammar refused the other's tokens. The frontend is now a trait, read from `/version`.
Whether an engine needs a chat's messages would also tell them apart, but it would refuse a Python release without that field, which `trust=1` is meant to allow.

## The exact conditions of the limit

**An unproven engine can serve with slightly other weights or RoPE scaling while its logprobs cannot be compared to the last bit.** That lasts until both it and another engine have been idle for a few seconds, and for good if it has `--disable-log-stats` or `trust=1`, or never repeats itself. Run each agent beside its engine, and declare `weights_sha256`. *Why:* A busy engine rounds differently, so a difference proves nothing.
