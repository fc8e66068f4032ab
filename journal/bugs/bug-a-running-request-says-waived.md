# A running request was called waived

**Status:** fixed

**Found by:** a model that read the records of the check of the promises.

**How it showed.** The look-up of a running request that had sent no token said `waived: true`. It was then billed.

**Cause.** The answer kept the bill that the request would have had if it had ended there.

**Fix.** An answer that is `running`, or `unknown` and not final, has no `waived`.

**Test.** `test_a_running_request_is_not_called_waived` in `tests/records/test_bills.py`.
