# New: A disk of the documented size could not hold a full request log

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** On three disks of 290 MiB, where 288 were asked for, every node ran out of space as the log filled, and waited for room for good.

**Cause.** One margin of 32 MiB stood both for NATS's own files, which took 12 to 42 MiB, and for the free space that a node needs to start.

**Fix.** Each stream of the log counts 24 MiB more, in the checks of `up` and `lanternfall store`, in a scheduler's before it enlarges the log, and in the docs.

**Test.** `tests/cluster/store/test_small_disks.py::test_a_disk_with_no_room_for_raft_logs_beside_a_full_log_is_refused`.

**Cost.** The smallest disk for a store of three is 360 MiB.
