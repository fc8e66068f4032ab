# New: Loading an adapter failed a base reply that was right

**Status:** fixed

**Found by:** an independent tester of the fix for [an unloaded adapter's slot](bug-new-an-unloaded-adapter-kept-its-slot.md)

**How it showed.** A short call for an adapter came and went beside a base stream. Five seconds later a load filled the last slot, and the stream failed, with every token right (2 runs of 2). That fix caused it.

**Cause.** A reply that was open during any adapter's call stays exposed, though a later check has seen a spare slot.

**Fix.** Slots are never given back, so a check that finds one spare clears every call that had ended by then. A reply is exposed only if an adapter has run since,
or if it was open when a check found that one had run with no slot spare. The pod's own examination of an adapter was not counted as a call at all, so
a load during one could spoil a base reply unnoticed. It now counts.

**Test.** `test_nor_one_that_was_open_during_that_call`, in `tests/engine/vllm/test_passthrough.py`, and the one after it. On vLLM the tester's case now completes, with the engine's own 1,200 tokens.

**Cost.** A load into the last slot within about 1.5 s of an adapter's examination, which follows each other load, fails the base replies that are running.
