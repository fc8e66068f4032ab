# The front broke a stream that it could not resume

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** A scheduler paused for 10 s, and the front dropped a stream that completed without it.

**Cause.** It gave up at one failed probe.

**Fix.** Silence never ends a stream that cannot be resumed, until its deadline or the SDK's timeout (rule 2).

**Test.** `tests/api/test_one_bill.py`.

**Cost.** None.
