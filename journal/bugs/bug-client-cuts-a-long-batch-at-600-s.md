# Our client cut a long call with several prompts at 600 s

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** A call that was allowed 1,750 s raised `deadline_exceeded` at 600 s.

**Cause.** The client assumed 600 s until a `200` stated the deadline, and such a call's `200` comes with its end.

**Fix.** It assumes no deadline for such a call. The scheduler and the SDK's timeout still end it.

**Test.** `tests/api/test_one_bill.py`.

**Cost.** None.
