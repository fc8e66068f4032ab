# New: One fast clock at an earlier start put a backup ahead of a restored store

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** One node's clock was a day ahead at one cold start, before Tuesday's backup. The store was restored to Monday with right clocks, and a key was replaced. When all restarted, one on Tuesday's backup, the old key worked and the new one did not.

**Cause.** A cold store took its terms from the latest of its nodes' clocks.

**Fix.** It takes the median.

**Test.** `tests/cluster/store/test_other_histories.py::test_a_few_wrong_clocks_do_not_set_the_era`. The tester's script passes.

**Cost.** At a restore most clocks must now be right, where one was enough. That, and a wrong clock at a node that is vouched for, are under [the earlier bug](bug-new-a-later-backup-outvoted-the-store.md).
