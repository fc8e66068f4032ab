# A long prompt killed CPU engines that had no prefix cache

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** One unseeded prompt of 3,000 tokens killed both engines.

**Cause.** We add a seed, the CPU build dies if it splits a seeded prefill, and the guard needs the cache.

**Fix.** Such a prompt goes without our seed, and gets `400` if its client chose one. Such an engine does not count as repeating itself.

**Test.** `tests/engine/vllm/test_harmful_requests.py::test_a_long_prompt_kills_no_cpu_engine_that_lacks_a_prefix_cache`.

**Cost.** Those replies cannot be made again, so only plain sampling survives a failover there.
