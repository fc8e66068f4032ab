# L12: An orderly restart left every recent hang-up unknown

**Status:** fixed

**How it showed.** Draining any scheduler left other schedulers' hang-ups `unknown` for good, with no usage.

**Cause.** Every start left a gap in the watermark. A clean stop alone proves nothing: another process may have served a
resume without the store, and its disk been rolled back.

**Fix.** A clean stop is noted in the store and then on the disk, and a start that finds both leaves no gap. That is
sound because a process which finds the note serves no resume until it has changed its entry in the store, or another
scheduler has agreed to leave a gap instead (`guard.py`). One that has such a note itself cannot agree. New requests
need no such care, since without their own ending they are never final. A process with no note serves at once, as it
must after a crash, and its resumes are on record at a peer. What is left needs all of this: a start from another disk,
a resume with no store and no peer in reach, and then a return to the first disk. Restoring the store and every
scheduler's disk to the same stop cannot be seen either.

**Test.** `tests/api/test_true_outcomes.py::test_an_orderly_restart_loses_no_outcome` and
`test_a_disk_rolled_back_to_an_orderly_stop_hides_no_resume`. `restart_leaves_outcomes_unknown` exits with 0.

**Cost.** After an orderly stop, a scheduler that reaches neither the store nor such a witness answers resumes with
`503`. If it needed a witness, or the store was away as it stopped, the outcomes are `unknown` as before.
