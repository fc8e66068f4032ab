# U5: The shipped client ignored the SDK's `timeout`

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With `timeout=2`, a call blocked for 19 s. An unstreamed call could also outlast its deadline.

**Cause.** The client put its own read timeout in the SDK's place, and every `102` line renewed that.

**Fix.** The SDK's timeout now limits the wait for an answer, and for a stream's next bytes, across all tries. A
blocking read cannot be cut short before its status line, so `X-Heartbeats-For-Ms` tells the scheduler when to stop
sending `102`.

**Test.** `tests/api/test_one_call.py::test_the_timeout_of_the_sdk_ends_a_wait`, and
`test_a_stream_that_flows_outlasts_the_timeout_of_the_sdk`. The review's `client_ignores_sdk_timeout` now exits with 0.

**Cost.** A call that may wait over the SDK's default of 600 s now needs a longer `timeout`, as with the stock SDK.
