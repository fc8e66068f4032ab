# New: One fast clock at an earlier start put a backup ahead of a restored store

**Status:** open

**Found by:** an independent tester of the store's fixes

**How it showed.** One node's clock was a day ahead at one cold start, before Tuesday's backup. The store was restored to Monday with right clocks, and a key was replaced. When all restarted, one on Tuesday's backup, the old key worked and the new one did not.

**Cause.** A cold store took its terms from the latest of its nodes' clocks.

**Fix.** None yet. Left to try: the median.

**Test.** `tests/cluster/store/test_other_histories.py::test_a_few_wrong_clocks_do_not_set_the_era`, which is expected to fail.

**Cost.** None.

**Known issue.** If one store node's clock was ahead when the whole store started, a backup from after that can write over the records and keys of a store that is restored before that time has come, so after a restore never start a node on a later backup.
