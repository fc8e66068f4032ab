# Two store disks that are rolled back, and a third that is damaged, can deny confirmed writes

**Status:** given up

**Found by:** a model that read the manual.

**Cause.** Take two histories. In one, the store stops at some moment. In the other it goes on, and confirms a write; then two disks are put back to that moment, and the third loses all that it wrote later, in its streams and its Raft logs.
The three disks have the same bytes in both. A store that starts in the first must start in the second, and the write is on no disk.

**Fix.** None is possible from those disks. While the third's Raft logs show any later write, the nodes already wait for a restore. Otherwise it takes a copy elsewhere, which `--archive` keeps. That cannot be the default, since it needs a bucket.

**Test.** `tests/cluster/store/test_last_copies.py` has the cases that can be told apart.
