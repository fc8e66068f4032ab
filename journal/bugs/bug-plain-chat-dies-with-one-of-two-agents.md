# A sampled passthrough on a CPU engine dies with one of its two agents

**Status:** given up

**Found by:** a model that tested the fixes to real engines

**How it showed.** With `qwen3_coder` and two agents on one CPU engine, one agent was killed. Its unseeded chats all ended with `resume_mismatch`, even in float32.

**Cause.** The costs of two fixes meet. [Such chats are passed through](bug-plain-chat-skips-the-tool-parser.md), so they must be made again, and [such an engine is sent no seed](bug-two-agents-kill-a-cpu-engine.md).

**Fix.** None. Each of those fixes removes a worse bug: a wrong reply, and a dead engine.

**What failed, or was rejected.** The seed was sent until it was shown to kill the engine.

**Test.** `tests/engine/vllm/test_two_agents.py::test_a_sampled_passthrough_on_a_cpu_engine_outlives_one_of_two_agents`, which is expected to fail.

**Cost.** None.

**Why the agents do not divide a step.** Each could keep its prompts within half of a step's budget, and prefill long ones in pieces. But an engine has two agents mostly during an upgrade, and one of 0.4.0 keeps to no such rule, nor does any other client. One long prompt of theirs just ahead of a seeded one kills the engine. No request can forbid vLLM to split its prefill, so from outside the engine a seed is safe only with no other sender. The plugin removes the crash itself.
