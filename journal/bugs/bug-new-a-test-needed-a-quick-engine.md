# New: A test on vLLM failed on a slower machine, since a request waits for only a minute

**Status:** fixed

**Found by:** `make test-real`

**How it showed.** `test_running_contexts_stay_within_the_memory_declared_or_real[50]` failed with a `429` in three runs of four.

**Cause.** The test was wrong. Three of its eight requests fit the memory at once, so the last two wait for two rounds. Those took 35 s each, and
a request is [refused after a minute](../../docs/engines.md#limits-and-errors). In a trace the two were refused after 60 s, and each request began within 0.4 s of there being room for it.
The test asked again for only 45 s, so it passed only if the engine made 1,150 tokens in under 30 s.

**Fix.** It asks again after a `429` that took the whole wait, and after nothing else. It also requires what its time limit stood for: each request that had to wait
begins within 5 s of the ending that gives it a place. Its requests and its checks of memory, preemption and tokens are as they were.

**Test.** `tests/real/test_vllm_cache.py::test_running_contexts_stay_within_the_memory_declared_or_real`.

**Cost.** None.
