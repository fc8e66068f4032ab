# New: A backup that was copied over a store disk made look-ups fail

**Status:** fixed

**Found by:** an independent tester of the documented operations

**How it showed.** One node's backup was restored without emptying its disk, as `tar x` would. After the next restart of the cluster, 64 and 75 of 128 look-ups of final requests got `503`. No record was lost.

**Cause.** NATS had since written some streams to files of other names, so the disk had their messages twice. Replicas were compared only for what they lack. NATS counts both copies but sends one, which a reader takes for a message that was skipped.

**Fix.** A node that starts with a message twice in a log, where a peer has none twice, counts as damaged and is copied again. On the tester's disks, 128 of 128 look-ups now succeed, twice.
At first disks were compared stream by stream, and another tester had three accuse each other and stay shut. A disk now makes way only for one that has no doubles but some of its own.

**Test.** `tests/cluster/store/test_moved_data.py::test_a_disk_with_messages_in_two_files_makes_way_for_a_better_one`, whose last case is expected to fail.

**Cost.** Such a node opens only once it has been copied.

**Closed.** If no disk is better, the nodes stay shut and say why. `store restore` is the way back. See [founding a store once](../founding-a-store-once.md). The test is now in `tests/cluster/store/test_moved_data.py`.
