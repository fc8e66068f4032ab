# New: An engine with other RoPE scaling passed for the fleet's model

**Status:** open

**Found by:** an independent tester of the clients and connectors

**How it showed.** One engine came back with Llama 3.1's scaling, and its greedy replies to 1,500 tokens were wholly different.

**Cause.** A pod [examines](bug-w3-another-model-was-spliced-in.md) its engine with prompts of two tokens, on which that has almost no effect.

**Fix.** None was safe to keep. On the tests' small model in bfloat16, logprobs after one shared prefix showed it: they moved by 0.37 at 1,024
tokens, against a limit of 0.06, though by only 0.03 at 128. But logprobs after one prefix are what shut honest mixtures of experts out in W3,
and 32 separate prefixes would keep a slow engine past the time that an examination has. On a CPU they must also take a turn, or they
may split a seeded prefill and kill the engine, and the requests that hold the turns are waiting for the examination.

**Test.** `tests/engine/vllm/test_one_model.py::test_an_examination_would_show_a_setting_that_acts_only_on_long_contexts` is expected to fail.

**Cost.** None.

**Known issue.** A setting of an engine that acts only on long contexts, such as RoPE scaling or a sliding window, is not noticed, so change one as you would the model: stop all nodes together.
