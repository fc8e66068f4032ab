# A lost scheduler stopped `counted_through`

**Found by** a model that tested the fixes to usage. Two of them caused it together.

**How it showed.** One of three schedulers was killed as it ended replies, and was not started again. `counted_through` stood at that moment for every tenant, and would have for six hours. The export had no hole.

**Cause.** A completion with no receipt waits for its scheduler, and `counted_through` waited for every pending completion.

**Fix.** A completion that has no receipt, or has a resume, holds `counted_through` back by 40 s at most. Its arrival is then a hole, which goes once its verdict is counted. Other completions still hold it back, so a settler's backlog shows as before.

**Test.** `test_a_completion_that_waits_for_a_lost_scheduler_is_in_a_hole_until_it_is_counted`, in `tests/records/test_usage.py`.

**Cost.** Such a crash shows as a short hole for up to six hours. Settling those requests sooner was not an option, since that billed replies that were never sent.
