# L18: Two nodes waited for ever on a teacher that was rolled back

**Status:** given up

**Found by:** the outside review of 0.2.0

**How it showed.** Two nodes were copying from a third, which was restored. The store never took a write again, and no log said why.

**Cause.** They had its later snapshot without its messages, so they could neither lead nor vote for it.

**Fix.** As in L9: they start again, and give back what only they had, while the teacher keeps its port shut. A waiting node now logs what it waits
for and who does not answer, and `status` shows that.

**Test.** `tests/cluster/store/test_last_copies.py::test_what_only_a_half_learned_disk_has_is_given_back_before_anyone_is_answered[teacher rolled
back]`, and the audit's plan `teacher-rolled-back`. `teacher_rolled_back_stops_store` exits with 0.

**Cost.** One more election in that case.

**Since then.** `store restore` has replaced giving back. The nodes now answer nobody, and log that they wait for an operator to restore
from their disks. `test_nobody_is_answered_until_what_only_a_half_learned_disk_has_is_restored` has replaced the test above.

**Why it stays.** `teacher_rolled_back_stops_store` exits with 1 again. In its last run the two copies held five confirmed writes, and
the teacher two. Going on from the teacher would deny three, and NATS cannot lead from a half-made copy. The only other way that we know
is giving back, which [lost data in three ways](../founding-a-store-once.md), so we tried no new fix.

A restore that the nodes run by themselves was designed, and rejected unbuilt. The script confirms 24 writes, so 19 were on no disk, and the copies' snapshots prove that they existed. Any store that takes a write denies them. A restore also draws a new id, after which a backup or a bucket that has them can never be merged in. Only the operator knows whether there is one, so waiting is the only answer that loses nothing.

`test_two_half_made_copies_and_a_rolled_back_teacher_need_no_operator` in `tests/cluster/store/test_turns.py` is expected to fail.
