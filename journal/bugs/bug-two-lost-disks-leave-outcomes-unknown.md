# Two lost disks of a trio leave outcomes unknown

**Status:** given up

**Found by:** the check of clients' records against the promises.

**How it showed.** Unfinished resumable requests of that time settle as `unknown`, in doubt.

**Cause.** A hang-up, and a resume that only those two disks knew of, leave the same records.

**Fix.** None is possible while a cut-off region serves resumes, since it can then save them nowhere else. The record says
that it is in doubt, and bills what it proves.

**Test.** `test_a_hang_up_keeps_its_status_though_two_disks_were_lost` in `tests/records/test_lost_legs.py`, which is
expected to fail.

A restore leaves the same kind of gap, since nothing shows whether the lost store had taken a resume after its last copy. The
gap ran on for about 12 s, because a mark that was on its way to the old store looks like a new one.

To name the store in each mark would tell them apart, but the log already does. A recorder makes each mark after the last was answered, so its second after the gap is new. That one now ends the gap 3 s after its own time, which allows for the time by which marks trail. The test is the last in `tests/records/test_lost_legs.py`.

With every node started at once, as a restore requires, the gap ends 3.0 s after that start in virtual time. To shorten it for runs that began before the restore too, we let their second marks end it.
That cut 7 s, and is unsafe: a recorder with a backlog marks far behind the time, so its marks do not bound what the lost store had taken.

## The exact conditions of the limit

**If two recorders of a trio lose their disks, or the store is restored, unfinished resumable requests of that time become `unknown`.** They have `usage_in_doubt`, and can be billed for too little. Put recorders on separate disks, and wait 15 s after a restore. *Why:* A hang-up and a lost resume then leave the same log.
