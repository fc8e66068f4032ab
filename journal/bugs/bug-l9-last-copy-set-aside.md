# L9: The last copy of confirmed writes was set aside

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Two disks were erased while the third was copying. After 45 s it set its copy aside, and the store began empty.

**Cause.** A half-learned replica can neither lead nor vote, and nothing ever read what had been set aside.

**Fix.** The timer has gone. A learner that is past every teacher sets its data aside at once, and catches up. `cluster/store/salvage.py` then writes
again whatever the store lacks, from its streams and its Raft logs, and only then deletes it. A damaged disk is given back in the same way. Meanwhile
the others keep their ports shut, so nothing is denied.

A second look found two gaps. A write that NATS had compressed in its Raft log, such as settings of over 8 KB, was not read: `cluster/store/s2.py` now
unpacks it (`tests/cluster/store/test_disk.py::test_writes_can_be_read_from_a_raft_log`). And a record with a spoiled subject would have been offered for
ever, keeping the node out (`tests/cluster/store/test_replicas.py::test_a_record_whose_subject_is_spoiled_is_not_given_back_for_ever`).

**Test.** `tests/cluster/store/test_last_copies.py::test_what_only_a_half_learned_disk_has_is_given_back_before_anyone_is_answered`, and the audit's
plan `last-copy-on-a-learner`. `learners_copy_is_set_aside` exits with 0.

**Cost.** What is given back gets new sequence numbers, so schedulers report a loss and say `unknown` where they cannot be sure. A large copy comes
back slowly, 16 messages at a time.

**Since then.** `store restore` has replaced giving back. The nodes now answer nobody, and log that they wait for an operator to restore
from their disks. `test_nobody_is_answered_until_what_only_a_half_learned_disk_has_is_restored` has replaced the test above.
