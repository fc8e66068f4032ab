# Two agents promised more KV cache than their engine had

**Status:** partly fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** An agent that was cut off from the store kept its half, while the other took all.

**Cause.** A claim lapsed once its agent had left the member list.

**Fix.** The engine is the witness. An agent that cannot read the store makes a call that the engine's metrics count, and no claim lapses while that count moves. To ask Kubernetes would not cover agents that are started by hand.

**Test.** `tests/engine/vllm/test_two_agents.py::test_an_agent_that_is_cut_off_from_the_store_keeps_its_claim_until_it_is_gone`.

**Cost.** One small call to the engine at each failed read of the store.

**What is left.** An agent that is frozen for over 30 s looks dead to the engine too, and its streams still hold memory when it wakes. To keep a dead agent's claim for good would idle that memory.
