# A repeated call was billed twice in a partition

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A dropped try was billed at its deadline, though the next had completed in a region that was cut off.

**Cause.** `due_of` let any one trio's mark end the wait.

**Fix.** A timer never stands in for a proof. The try waits until every trio has marked past its deadline.

**Test.** `test_a_dropped_try_waits_for_a_cut_off_region_in_which_the_next_completed` in `tests/records/test_bills.py`.

**Cost.** Such a try is not final while a region is cut off, for up to six hours.
