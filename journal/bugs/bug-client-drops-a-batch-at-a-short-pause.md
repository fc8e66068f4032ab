# Our client dropped a stream with several prompts at a short pause

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** A scheduler paused for 1 s, and the client raised `resume_refused`.

**Cause.** It left at a missed heartbeat, though it had no event id.

**Fix.** Silence never ends a stream that cannot be resumed, until its deadline or the SDK's timeout (rule 2).

**Test.** `tests/api/test_one_bill.py`.

**Cost.** None.
