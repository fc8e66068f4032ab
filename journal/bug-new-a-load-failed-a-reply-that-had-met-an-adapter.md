# New: Loading an adapter failed a base reply that was right

**Status:** open

**Found by:** an independent tester of the fix for [an unloaded adapter's slot](bug-new-an-unloaded-adapter-kept-its-slot.md)

**How it showed.** A short call for an adapter came and went beside a base stream. Five seconds later a load filled the last slot, and the stream failed, with every token right (2 runs of 2). That fix caused it.

**Cause.** A reply that was open during any adapter's call stays exposed, though a later check has seen a spare slot.

**Fix.** None has been tried. Left to try: expose a reply only if it was open at a check that found no spare slot, or an adapter has run since the last clean one.

**Test.** `test_nor_one_that_was_open_during_that_call`, in `tests/engine/vllm/test_passthrough.py`, is expected to fail.

**Cost.** None.

**Known issue.** On a CPU engine, loading an adapter into the last slot ends with `engine_error` any base reply that has been open since an adapter was last used, so keep a slot spare.
