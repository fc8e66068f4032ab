# A new settler stood still on a slow store

**Status:** fixed

**Found by:** a model that tested the records with a backlog.

**How it showed.** With round trips of a second and a stall every 40 s, ten requests were in no total after four minutes. Nor were 700 in open pages.

**Cause.** A start read 512 chunks of calls, and any failure began it again. Loads of pages halved at each failure, and hardly grew back.

**Fix.** Each call is retried alone, and the stages run apart. The same two cases were billed after 54 s and 114 s, in one run each. [The decision](../settling-in-stages.md) has the design.

**What failed.** Our first window halved for each wave of failures, so a stall of 6 s left it at one. That billed 1 of 701 in four minutes.

**Test.** `tests/records/test_slow_store.py`.

**Cost.** Up to 256 pages may be on their way to a settler at once.
