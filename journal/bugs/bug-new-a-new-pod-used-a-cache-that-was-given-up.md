# New: A restarted pod used KV cache that another adapter had left

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** An adapter was replaced and put back, and then its pod was killed. The next reply completed with 60 of 60 tokens wrong.

**Cause.** A pod changes its cache salts when it sees other weights, but its successor began with the first salts again.

**Fix.** If its engine can load adapters or weights, a pod begins with salts of its own.

**Test.** `tests/engine/vllm/test_one_model.py::test_a_new_pod_uses_no_cache_that_was_left_in_an_engine_which_can_load_other_weights`.

**Cost.** Such a pod starts with a cold cache, as one that hands off already did. That includes any engine in vLLM's development mode, so the real test of a restarted pod's cache now runs its engines without it.
