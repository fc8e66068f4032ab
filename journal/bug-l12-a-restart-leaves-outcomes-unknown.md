# L12: An orderly restart left every recent hang-up unknown

**Status:** partly fixed

**How it showed.** Draining any scheduler left other schedulers' hang-ups `unknown` for good, with no usage.

**Cause.** Every start left a gap in the watermark. A clean stop alone proves nothing: another process may have served a
resume without the store, and its disk been rolled back.

**Fix.** A clean stop is noted in the store and then on the disk, and a start that finds both within 9 s leaves no gap.
A process which finds the note serves no resume until it has changed its entry in the store, or another scheduler has
agreed to leave a gap instead (`guard.py`). One with no note does the same, but only for its first 10 s. New requests
need no such care, since without their own ending they are never final.

No fix for a stop of any length is possible. A process that starts alone from an old copy of its disk sees exactly a
crash during an outage, so sooner or later it must serve resumes. It leaves no trace, so the next process sees exactly an
orderly stop. Vouching for that made [a false final answer](bug-new-a-disk-swapped-twice-hides-a-resume.md). Raising
`ALONE_S` covers longer stops, and holds such a process's resumes for as much longer.

**Test.** `tests/api/test_true_outcomes.py::test_an_orderly_restart_loses_no_outcome` and
`test_a_disk_rolled_back_to_an_orderly_stop_hides_no_resume`. `test_a_long_orderly_stop_loses_no_outcome` is expected to
fail. `restart_leaves_outcomes_unknown` exits with 0.

**Cost.** After an orderly stop, a scheduler that reaches neither the store nor a witness answers resumes with `503`.
After a crash it holds them for up to 10 s. If it needed a witness, or the store was away as it stopped, the outcomes
are `unknown` as before.

**Known issue.** If a scheduler is killed or wiped, or is stopped in good order for over 9 s, resumable requests that hung up or failed
around that time stay `unknown`, with their usage only under `last_known`.
