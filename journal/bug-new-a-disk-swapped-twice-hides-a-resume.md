# New: A disk that is swapped out and back can hide a resume

**Status:** open

**How it showed.** In working out what L12's fix rests on, and then in a test. A scheduler stops in good order. It is
started from another disk, reaches neither the store nor any scheduler, and completes a resume. It is killed, and gets
its first disk back. The request becomes `cancelled`, final. Before that fix it was `unknown`, as was every hang-up
around any restart.

**Cause.** The process in between left no trace anywhere that lasts, so the last one sees exactly an orderly restart.

**Fix.** None that keeps every promise. To the process in between, this looks like a crash during an outage, where it
must serve resumes. To the last, it looks like an orderly restart, where it must vouch. One of the three has to give,
and this is by far the rarest. To give up the first instead, have `ResumeGuard` ask for a witness until any process has
reported, and not only one that finds the note of a stop. To give up the second, never write that note.

**Test.** `tests/api/test_true_outcomes.py::test_a_resume_that_was_served_alone_from_another_disk_is_not_denied`, which
is expected to fail. The review has no script for it.

**Cost.** None known.

**Known issue.** If a scheduler has run from another disk while cut off from the store and all other schedulers, delete
`DISK/ledger/stopped` from its old disk before you put that back, or a reply that it completed may be called `cancelled`.
