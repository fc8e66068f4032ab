# A settler that woke counted verdicts twice in its metrics

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** `lanternfall_verdicts_total` added up to more requests than there were. The totals were right.

**Cause.** The settler counted the verdicts that `add_usage` had skipped.

**Fix.** It counts only those that its own compare-and-set added. A write whose reply is lost is then in no node's metric.

**Test.** `test_a_settler_that_wakes_does_not_count_what_its_successor_did` in `tests/records/test_bills.py`.
