# New: A load of somebody else's adapter threw away unstreamed replies

**Status:** fixed

**Found by:** an independent tester, on vLLM

**How it showed.** An adapter that the fleet did not serve was loaded again from a new path every 6 s. An unstreamed
passthrough reply of the base model was finished, discarded and made again until its deadline. Every tenant's prefix
cache was dropped each time. A call to `/collective_rpc` that only read did the same, and a pair of them every 5 s kept a stream from ever ending.

**Cause.** Since [W3](bug-w3-another-model-was-spliced-in.md)'s last fix, a new path for any listed adapter changed the cache salts,
and so did any counted call that may load weights. That fails each request that has had no token, and an unstreamed reply has none until its end.

**Fix.** Only the fleet's adapters count. No request names another, or hits what another has cached. Such a load also had the engine examined
again, and every first token waited for that. It no longer does.

The other half is left on purpose. vLLM's metrics count a call to `/collective_rpc` without its method, so one that reads
looks like one that loads. An examination cannot clear two in a row, since the second may have undone the first. To let
an unstreamed reply through after each single one would pass a change too small for an examination, even once it had been undone.

**Test.** `tests/engine/vllm/test_one_model.py::test_an_engine_that_can_replace_its_weights_while_it_runs_is_refused_by_name`.

**Cost.** None. A new path for one of the fleet's own adapters still has every unstreamed passthrough reply on that engine made again.

**Later.** [A declared identity](../a-declared-identity.md) removed the watching for loads, and its tests with it. Such an engine is now refused as it starts.
