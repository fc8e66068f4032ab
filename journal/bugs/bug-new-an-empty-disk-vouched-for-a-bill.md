# New: a scheduler that had lost its disk vouched that it took no resume

**Status:** fixed

**Found by:** an independent tester of the request log

**How it showed.** A scheduler that was cut off completed resumes, and came back on an empty disk. The final records had the lengths of the first
connections' replies, which no client received, and no `usage_in_doubt`.

**Cause.** So that no record waits for what is lost, a scheduler answered for all that it had left. The reader took that for all that it had written.

**Fix.** It now says if it may have lost records in the request's life. The reader then asks for the peers' copies too. If those show no resume, the
record becomes final with `usage_in_doubt`, since nothing more can be learnt. So it does if a scheduler that may have lost records has since stopped.

**Test.** `test_a_scheduler_that_lost_its_disk_does_not_vouch_for_the_usage`, in `tests/api/test_two_completions.py`.

**Cost.** A scheduler cannot tell an old disk from its own. So on real engines any crash within a resumable request's deadline, and before its record is final, marks that
record, though nearly all such records are right. That look-up asks twice. `TellOutcome` has one more field.

**What remained.** On real engines, if the scheduler that completed a resume loses its disk while it is cut off, the final record can have the length of the first connection's reply, so check `usage_in_doubt` before you bill. No record of the right length is left anywhere. The expected failure is
`test_the_usage_of_a_resume_survives_its_schedulers_disk`.

**Closed** by [the new records](../settling-from-the-log.md). Schedulers keep no records now. A resume is served only once two recorders have it, so one lost disk hides neither it nor its end (`tests/records/test_recorder_faults.py`).
