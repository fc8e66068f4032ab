# New: With the SDK's `timeout` set, a call raised seconds after its deadline

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** With `timeout=3, max_retries=5`, a call whose schedulers froze raised 3.3 s after its deadline.

**Cause.** After a timeout the SDK sleeps for up to 8 s before it retries, whatever is left of the deadline.

**Fix.** If that sleep could reach the deadline, the transport raises the SDK's own error, which it does not retry.

**Test.** `tests/api/test_one_call.py::test_the_sdk_is_not_left_to_sleep_through_the_deadline_before_a_retry`.

**Cost.** Such a call raises `APITimeoutError` or `APIConnectionError`, as when the SDK has no retries left, and not `deadline_exceeded`.
