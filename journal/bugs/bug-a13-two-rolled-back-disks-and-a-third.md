# A13: The store may go on from two disks that were rolled back together

**Status:** partly fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** The manual admitted it, for a third disk that is damaged, and for two disks of a history that the store had
left.

**Cause.** Most nodes outvoted the third, and the logs of a damaged disk are not compared.

**Fix.** A whole disk of a later era is no longer outvoted in a cold store, which [waits for an
operator](bug-new-a-later-backup-outvoted-the-store.md). The case of a damaged third disk is open, and we have not tried a fix.
Its log can also be ahead by writes that were never confirmed, so waiting whenever it is ahead would stop the store after one bad
disk. Comparing only what it knew to be committed is left to try.

**Test.** `test_two_rolled_back_disks_wait_for_a_damaged_one_that_goes_further` in `tests/cluster/store/test_other_histories.py`,
which is expected to fail.

**Cost.** None.
