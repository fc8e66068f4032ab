# Everything about an engine is its identity, unless it is known to be harmless

**The problem.** [An identity](what-proves-an-engine.md) listed the flags and files that decide a reply, and the list fell short three times: for `--dtype`, for images, and for variables.

**The rule.** Every flag and every `VLLM_` variable counts, unless it is on a list of what is harmless. Files were treated so too, until [a stray file refused a fleet](bugs/bug-stray-file-refuses-an-engine.md), and now count by the names that an engine reads. A test fails if the installed vLLM has
a flag or a variable that is on neither list. The lists are model-labelled, from each setting's name and default.

Parallelism and kernels count as harmless, since they change only rounding, and a model's pools of different GPUs need them to differ. `--watermark` had been listed as deciding,
but it is a share of KV memory. I first counted `--lora-dtype` against the base model, which would have refused a sound engine that has no adapters. Such flags are now a trait of each adapter.

## How it is stored

| Option | Result |
|---|---|
| A trait for each setting | Not used. A trait that is missing means "not known", so an engine without a setting would match one with it. |
| A new field of the record | Not used for settings. A pod of 0.4.0 that amends the record would drop it. |
| One trait for each open set: other flags, variables and remaining files | Used. Each lists names with digests, so a refusal names what differs and shows no secret. A pod of 0.4.0 keeps such traits, and ignores them. |

The first upgraded pod adds the three traits to a stored record, under the same id. It takes flags and variables from a URL [only if that says that they are all](bugs/bug-upgrade-takes-a-short-list-of-flags-for-all.md). A pod's own note of what its engine loaded is read again too, if the files are still older
than the engine. A later release that changes the lists must rename those traits, or it would refuse the engines that it finds running.

The chart used to keep a digest of the deciding flags in an annotation. A wider list would have changed that digest, and refused the upgrade. It now compares with the
running engines' own arguments and variables. An agent cannot see its sidecar's environment, so the chart gives it digests, as the first `flag=` words. A pod of 0.4.0 ignores those.

## Engines whose settings are hidden

They must repeat the logprob after an image if the model takes images. It depends on rounding, so it is taken with the exact logprobs, while the engine is
idle, and `trust=1` skips it. The tokens that an image becomes do not depend on rounding, and are always compared. A template may print the date, so a reply is compared only
with one to the same prompt.

**The costs.** During a roll, an old and a new pod have different proofs, so they hand KV cache over only if their exact logprobs agree.

**A wrong guess.** I also had them repeat a forced tool call. That settled vLLM's grammar backend, which I took for a small cost. [It made replies break their schemas](bugs/bug-probe-makes-schemas-be-ignored.md).

**Two probes that need no grammar.** The engine spells the ids among which added tokens lie. With `--enable-scale-out`, its derender route also parses a tool call as its own template writes it. Both are compared as the image's reply is, since another release may answer otherwise. On vLLM they told `hermes` from `qwen3_coder`, and one renamed token.

**The forced call came back.** A pod now forces a call before any client's grammar on an engine with a tool parser, so that probe no longer decides anything. An engine with no parser rejects it. Its first 16 tokens show how the parser's grammar spells a call, with no `--enable-scale-out`. The examination then waits for the engine's first compilation, and a client that calls such an engine directly finds its backend settled.

## What no probe can show

- **Two parsers with one grammar, or a model that always reasons, without `--enable-scale-out`.** A stock engine then parses only what it generates, and its grammar waits for the reasoning to end.
- **An engine that is never idle.** In half precision its logprobs move with its batch, as far as slightly other weights would move them. So a sound engine and a wrong one can give the same answers, and to refuse one is to refuse both.
- **A setting that acts only on some input,** such as a logits processor. Any finite set of probes misses one.
- **`trust=1`** is the operator's word in place of these probes.
