# New: A backup that was copied over a store disk made look-ups fail

**Status:** partly fixed

**Found by:** an independent tester of the documented operations

**How it showed.** One node's backup was restored without emptying its disk, as `tar x` would. After the next restart of the cluster, 64 and 75 of 128 look-ups of final requests got `503`. No record was lost.

**Cause.** NATS had since written some streams to files of other names, so the disk had their messages twice. Replicas were compared only for what they lack. NATS counts both copies but sends one, which a reader takes for a message that was skipped.

**Fix.** A node that starts with a message twice in a log, where a peer has none twice, counts as damaged and is copied again. On the tester's disks, 128 of 128 look-ups now succeed, twice.
At first disks were compared stream by stream, and another tester had three accuse each other and stay shut. A disk now makes way only for one that has no doubles but some of its own.

**Test.** `tests/cluster/store/test_moved_data.py::test_a_disk_with_messages_in_two_files_makes_way_for_a_better_one`, whose last case is expected to fail.

**Cost.** Such a node opens only once it has been copied.

**Known issue.** If backups are copied over all of the store's disks without emptying them first, look-ups can get `503`, or the store may not open, so restore into empty disks.
With doubles in one stream on all three there is no whole disk to copy, and 48 of 96 look-ups failed. One such store never opened, with or without this fix, and that was not traced.
