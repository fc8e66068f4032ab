# L9: The last copy of confirmed writes was set aside

**Status:** fixed

**How it showed.** Two disks were erased while the third was copying. After 45 s it set its copy aside, and the store began empty.

**Cause.** A half-learned replica can neither lead nor vote, and nothing ever read what had been set aside.

**Fix.** The timer has gone. A learner that is past every teacher sets its data aside at once, and catches up. `cluster/store/salvage.py` then writes
again whatever the store lacks, from its streams and its Raft logs, and only then deletes it. A damaged disk is given back in the same way. Meanwhile
the others keep their ports shut, so nothing is denied.

**Test.** `tests/cluster/store/test_last_copies.py::test_what_only_a_half_learned_disk_has_is_given_back_before_anyone_is_answered`, and the audit's
plan `last-copy-on-a-learner`. `learners_copy_is_set_aside` exits with 0.

**Cost.** What is given back gets new sequence numbers, so schedulers report a loss and say `unknown` where they cannot be sure. A large copy comes
back slowly, 16 messages at a time. A write that NATS compressed in its Raft log, and had not yet applied, is not found: that takes settings of over 8
KB.
