# Two agents of one CPU engine killed it

**Status:** fixed

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** Two pods drove one engine with `shared`. Pairs of unseeded prompts of 1,100 to 1,700 tokens ended vLLM with `CPU Generator does not use offset`.

**Cause.** Each agent's guard let in a whole step's tokens, so vLLM split a prefill that had a seed of ours.

**Fix.** While another agent has a claim, a CPU engine is sent no seed. A sampled request that names one goes to another pod, or waits.

**What failed, or was rejected.** To halve each guard's room is not enough, since a greedy prompt that is longer than a step enters whole. The first fix still sent a seed that the client had named, which killed the engine as before.

**Test.** `tests/engine/vllm/test_two_agents.py::test_prompts_of_two_agents_kill_no_cpu_engine`.

**Cost.** A sampled reply of that time cannot be made again, so only plain sampling survives the loss of its engine. One that names a seed can get `429` while every CPU engine is changing hands.
