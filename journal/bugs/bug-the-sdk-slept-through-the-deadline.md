# The SDK slept through the deadline after a `429`

**Status:** fixed

**Found by:** a model that tested the clients.

**How it showed.** A call with a deadline of 10 s waited out a `Retry-After` of about 40 s.

**Cause.** Our client forbade a late retry only in a call's last 8 s, which is the SDK's longest backoff. But the SDK obeys a `Retry-After` of up to two minutes.

**Fix.** It compares that header with the time that is left, always.

**Test.** `test_the_sdk_is_not_left_to_sleep_through_the_deadline` in `tests/api/test_sdk_options.py`.

**Cost.** None.
