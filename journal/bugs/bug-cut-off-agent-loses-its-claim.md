# Two agents promised more KV cache than their engine had

**Status:** fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** An agent that was cut off from the store kept its half, while the other took all.

**Cause.** A claim lapsed once its agent had left the member list.

**Fix.** The engine is the witness. An agent that cannot read the store makes a call that the engine's metrics count, and no claim lapses while that count moves. To ask Kubernetes would not cover agents that are started by hand.

**Test.** `tests/engine/vllm/test_two_agents.py::test_an_agent_that_is_cut_off_from_the_store_keeps_its_claim_until_it_is_gone`.

**Cost.** One small call to the engine at each failed read of the store.

**A frozen agent** looks dead to the engine too, and to keep a dead agent's claim would idle that memory for good. So the claim still lapses, but its owner knows that it may have: after a freeze of 8 s it promises nothing until it has written a new claim. Its schedulers have given up its streams by then, and the other agent counts what the engine's gauge shows of them. `test_an_agent_that_wakes_promises_nothing_from_a_claim_that_has_lapsed` shows it. 

**What failed.** At first an agent that woke while the store was away took no work until the store was back, which a model that tested the fix showed to break the third promise. An agent now tells the engine when it takes a claim, so one that wakes can ask the engine instead.
