# New: After a failover, the rest of a tool call's arguments came as text

**Status:** fixed

**Found by:** reading, and then a test of `DeltaSource` alone. It was not seen on a real engine.

**How it showed.** A stream of Messages or Responses lost its engine, or was resumed, in the middle of a tool call. The next
attempt's engine was busy, and put that whole call and the text after it into one delta. The client's call was closed early, and the
rest of its arguments went into a text block. The reply completed with no error.

**Cause.** A delta does not say whether its text came before its calls or after them, and `BlockOrder` always put the text first.
That is harmless in a first attempt. In a later one the client may already be inside the call.

**Fix.** An attempt holds its text back until it is past the calls that the client has begun. The transcript already counts the
characters of their names, so event ids did not change. Chat's streams were never affected, since each of their deltas names its call.

**Test.** `test_a_call_stays_whole_if_the_next_attempt_sends_it...` in `tests/engine/vllm/test_dialects.py` cuts the first attempt
at each of eight events. Three of those failed.
