# A13: The store went on from two disks that were rolled back together

**Status:** fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** The manual admitted it, for a third disk that is damaged, and for two disks of a history that the store had
left.

**Cause.** Most nodes outvoted the third, and a damaged replica ranked below every whole one, however far its log went.

**Fix.** A whole disk of a later era is no longer outvoted in a cold store, which [waits for an
operator](bug-new-a-later-backup-outvoted-the-store.md). Each waiting node also says how far it knows each log to have been
committed. If most disks are whole and none goes so far, they must have gone back, and the store waits too. Comparing the logs'
ends would stop the store after one bad disk, since a log can be ahead by writes that were never confirmed. Our first try covered
only a disk that NATS cannot read, and the test then lost three records to a disk that lacked one file.

**Test.** `test_two_rolled_back_disks_deny_nothing_that_a_damaged_one_has` in `tests/cluster/store/test_other_histories.py`.

**Cost.** Those three faults together stop writes until a restore. If the damage has taken the third disk's Raft log, nothing
shows the writes.
