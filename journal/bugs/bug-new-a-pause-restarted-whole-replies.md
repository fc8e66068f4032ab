# New: After an engine's pause, its healthy unstreamed replies were started again

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** After a pause of 8 s, a reply with logprobs missed a deadline that the engine alone met by 18 s.

**Cause.** Once an engine is back, [silent requests are failed](bug-a7-vanished-engine-hung-its-streams.md), and such a reply is always silent.

**Fix.** It is left alone for as long as the engine has the same start time, and its metrics show that requests hold KV cache.
A tester of this fix found that on a busy engine, a reply whose connection a proxy had lost then hung until its deadline. So it is also started again once
three scrapes in a row count fewer requests than the pod has calls open.

**Test.** `tests/engine/vllm/test_vanished_engines.py::test_a_whole_reply_is_left_alone_while_the_same_engine_may_be_making_it`, and the one after it.

**Cost.** If a proxy loses such a request without a word while the same engine runs on, it is noticed some seconds after the engine has finished it, or later if others call that engine directly.
A healthy reply may still be started again after a pause, if another call is lost or one step outlasts three scrapes. An engine
with no start time in its metrics is treated as before.
