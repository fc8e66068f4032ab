# New: An engine with other RoPE scaling passed for the fleet's model

**Status:** partly fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** One engine came back with Llama 3.1's scaling, and its greedy replies to 1,500 tokens were wholly different.

**Cause.** A pod [examines](bug-w3-another-model-was-spliced-in.md) its engine with prompts of two tokens, on which that has almost no effect.

**Fix.** At each start of its engine, a pod also takes 12 logprobs after four prefixes of 1,024 tokens, and reads the sliding window from
the engine's metrics. As with the short prompts, three in four must differ by over four times the noise. In float32 that limit is 0.004. In half
precision rounding builds up over a long prompt, so the pod measures the noise by changing four distant tokens of each prefix, which is meant to overstate it.

On a CPU these prompts could split a seeded prefill, and cannot take a turn, since those who hold the turns wait for the examination. So the pod
sends nothing else meanwhile. Each may take a minute before the engine is held to be hung.

These are the lower quartiles of the gaps on vLLM's CPU build, both idle and beside three clients:

| Engines | Gap | Limit |
|---|---|---|
| The tests' model in float32, one with Llama 3.1's scaling | 0.30 | 0.004 |
| The same in bfloat16 | 0.28 | 0.125 |
| The same in bfloat16, with prompts from another seed | 0.12 | 0.31 |
| The tests' model in either precision, one with no prefix cache and steps of 512 tokens | under 0.00001 | 0.004 or 0.125 |
| A random mixture of experts with 16 layers in bfloat16, one with other kernels, blocks and steps (three seeds) | up to 0.017 | 2.3 to 3.3 |

So no honest engine came near its limit, but in half precision the limit can hide a real change. It has not been tried on a GPU or a trained model.

**Test.** `tests/engine/vllm/test_one_model.py::test_an_engine_that_differs_only_on_long_contexts_serves_nothing`, and the four after it, of which
`test_other_rope_scaling_is_noticed_after_a_swap_that_leaves_no_trace` is expected to fail.
A tester of this fix found that loading any adapter brought the long prompts too, and closed the pod meanwhile. It no longer does (`test_loading_an_adapter_brings_no_long_prompts`).

**Cost.** At each start of an engine or its pod, a prefill of 4,000 tokens, or 8,000 in half precision, and three times that with no prefix cache: 0.2 to 1.8 s
on the tests' model. The pod takes no work meanwhile. An engine that shows no start time pays it after each failed health check too. Each status and offer has about 130 more bytes.

**Later.** [A declared identity](../a-declared-identity.md) added a digest of the configuration files, which shows any such change that is made there.

[Flags are compared too](../what-proves-an-engine.md), where the pod can see the engine's process or its URL lists them.

**Known issue.** RoPE scaling that is set by flags or files that the pod cannot read can pass unnoticed in half precision, in a window of 1,032 tokens or fewer, or when a proxy swaps in an engine that shows no start time, and so can such a sliding window of over 1,024 tokens that the engine's metrics do not show, so set both in `config.json` and declare `config_sha256`.
