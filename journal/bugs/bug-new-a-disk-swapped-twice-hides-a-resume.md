# New: A disk that was swapped out and back could hide a resume

**Status:** fixed

**Found by:** a developer, while working out what the first fix for L12 rested on

**How it showed.** In working out what L12's first fix rested on, and then in a test. A scheduler stops in good order.
It is started from another disk, reaches neither the store nor any scheduler, and completes a resume. It is killed, and
gets its first disk back. The request became `cancelled`, final. So it did when the store and every disk were restored
to an orderly stop.

**Cause.** The process in between left no trace anywhere that lasts, so the last one saw exactly an orderly restart.

**Fix.** It cannot hide the time that it took. A process that has reached neither the store nor a witness serves no
resume in its first 10 s, and a stop is vouched for only if the next start came within 9 s. So no such process fits in
between. One that has left no trace yet is no witness either. This takes the fleet's clock, and the store as a whole, not
to be set back into those very 9 s as well.

**Test.** `tests/api/test_true_outcomes.py::test_a_resume_that_was_served_alone_from_another_disk_is_not_denied`,
`test_a_whole_cluster_that_is_restored_to_an_orderly_stop_hides_no_resume` and
`test_a_scheduler_that_has_left_no_trace_yet_is_no_witness`. The review has no script for it.

**Cost.** After a crash, a scheduler that reaches neither the store nor a scheduler that has been running holds resumes
until it has run for 10 s, [unless `up` restarted it](bug-new-a-resume-waited-for-its-trace.md). New requests do not wait. A longer orderly stop leaves outcomes `unknown` again: see L12.
