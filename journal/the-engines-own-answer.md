# Giving a real engine's own answer

Tried from outside on real vLLM, our replies silently differed from the engine's. Every reply was greedy, 2 of 14 stock chat
templates gave Hugging Face's prompt, `cached_tokens` was a guess, and one request that the engine rejected was sent 15,256 times in 14 s.
All figures below are live, on vLLM 0.32's CPU build with a two-layer model in float32, on four cores of a busy machine.

## A sampled reply after a failover

vLLM seeds once for each request, so the prompt plus half of the reply does not give the other half.

| Option | Verdict |
|---|---|
| Continue with a new seed | Quick, and a fair sample, but not the reply that one engine gives for that seed. Rejected. |
| End with an error | Honest, but most requests set no temperature and so are sampled. Nearly all would lose failover. |
| Make it again, and let the scheduler skip what it has delivered | The scheduler releases by position, so after one lost frame it would join two replies unchecked. It would need a second position for each stream. |
| **Make it again, and let the pod check it** | Chosen. The pod sees every token in order, and releases none until all the old ones have matched. |

The pod sends `Working` meanwhile, or a reply that had run for longer than the scheduler's patience could never catch up.
The offer's context is the prompt alone. I first left the delivered tokens in it, and saw only later that a prefill pod
would then hand over the KV cache of a different prompt. The seed is a hash of the request id, so nothing is stored.
A grammar or a tool call can use the same path later, by making `Sampling.can_continue` false.

With 36 sampled streams open, I killed the engine that held 14 of them, at 62 to 116 tokens. All 36 completed, and equalled
an undisturbed engine's. The longest pause was 6.9 s, where greedy streams pause for 0.33 s in a lighter test. That is the price.

## The seed that kills the engine

My first seeded prompt of 6,000 tokens ended the engine: `CPU Generator does not use offset`. vLLM winds the generator
back after each chunk of a prefill, and PyTorch cannot do that on a CPU. With a seed in every request, any long prompt would have killed
each engine in turn.

| Option | Verdict |
|---|---|
| Ask operators for `--no-enable-chunked-prefill` | It works, but we cannot check it, and forgetting it loses the fleet. |
| Send no seed unless the client did | Those requests lose failover, and a client's own seed still kills. |
| Prefill greedily first | Not enough alone: the last block can still be split, behind another prompt. |
| **That, and let prompts in only as they fit one step** | Chosen, for engines that look like CPUs. 24 prompts of 300 to 5,000 tokens, eight at a time, all matched. |

I did not measure what the guard costs in throughput. It cannot stop vLLM from preempting a request and splitting its second prefill.

## Chat templates

The old way rendered a template once with markers for the messages, which is quick and keeps control tokens out of user text. It cannot
serve a template that reads a message. Asking the engine to render costs a round trip before routing, and simulated pods have none to ask.
So a model's own template is now rendered on the real text and tokenised whole. All 220 templates in `trl` 1.21 match `transformers`,
on 18 conversations each: 3,816 equal prompts, and 144 that both reject. Eight take only lists of parts, and are compared on those.

The cost is that a message can spell a control token, as it can in vLLM. The built-in template on simulated pods keeps the old way.

| From body to request, µs of CPU, best of 15 | 60 tokens | 6,000 tokens |
|---|---|---|
| Built-in template, before (two runs) | 15.1, 15.1 | 80, 85 |
| Built-in template, after | 15.5, 16.0 | 85, 87 |
| Qwen3's template | 110 | 200 |

## Wrong guesses

- I refused a `max_tokens` that did not fit the window beside its prompt. The comparison with vLLM showed that 0.32 accepts it and ends with `length`.
- `logprobs: 0` was let through because `0 == False` in Python.
- vLLM's `/health` passes while its workers are frozen, so only a token shows that it can serve.
- `reuse` and `recompute` were as much guesses as `cached_tokens` was, so the transport is now unknown until the engine reports.
