# An unstreamed call with several prompts failed at a crash

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** With the SDK's retries off, our client failed it at the first kill behind a proxy, and at the second without one. The front failed it at the third.

**Cause.** Our client never asked a proxy again for such a call, and both gave it [one round for its whole life](bug-second-drain-fails-a-deferred-call.md).

**Fix.** It has that bug's fix, and is sent again after a proxy's `502` or `503`. A `504` may be the proxy's own timeout, which would only come again.

**Test.** `tests/api/test_one_bill.py::test_a_call_outlasts_more_losses_than_it_has_schedulers_if_each_had_it_for_long`.

**Cost.** If something on the way cuts every long connection, such a call is tried up to four more times before it fails, and [each try that fails can be billed](../../docs/records.md#repeated-calls).
