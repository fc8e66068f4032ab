# New: After an engine's pause, its healthy unstreamed replies were started again

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** After a pause of 8 s, a reply with logprobs missed a deadline that the engine alone met by 18 s.

**Cause.** Once an engine is back, [silent requests are failed](bug-a7-vanished-engine-hung-its-streams.md), and such a reply is always silent.

**Fix.** It is left alone for as long as the engine has the same start time, and its metrics show that requests hold KV cache.

**Test.** `tests/engine/vllm/test_vanished_engines.py::test_a_whole_reply_is_left_alone_while_the_same_engine_may_be_making_it`.

**Cost.** If a proxy loses such a request without a word while the same engine runs on, it waits until that engine is idle. An engine
with no start time in its metrics is treated as before.
