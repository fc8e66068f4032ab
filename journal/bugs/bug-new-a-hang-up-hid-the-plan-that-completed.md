# New: A resume that hung up hid the plan of the one that completed

**Status:** fixed

**Found by:** the audit in `make test`, once

**How it showed.** A client resumed twice, hung up, and went back to an event of its first connection. That resume was placed afresh and completed. The final answer named the pods of the resume that had hung up. Tokens and usage were right.

**Cause.** Records are ordered by their connection's number, which comes from the event id, so the hang-up came last. Its outline was taken for a later plan whose record was cut off.

**Fix.** If the connection with the last recorded plan completed, only connections that completed can show a later one.
An independent tester then had a hang-up with a plan of its own do the same, 7 times of 7. So a resume that went back, and completed on its own plan, now comes last in the plans and the timeline, if the others began before it. A third found that reading the end twice undid that, which it no longer does.

**Test.** `tests/api/test_request_log.py::test_a_resume_that_hung_up_does_not_hide_the_plan_of_one_that_went_back_and_completed`, which has that request's records.

**Cost.** None. That order compares the fleet's time at different schedulers, so it can be wrong for resumes that begin closer together than those agree.

**What remained.** If a client has two resumes open at once, or goes back to an earlier event, a final answer can still name the pods of a resume that hung up, though its usage is right, so keep one connection and resume from your last event, as our client does.
A reviewer found that in about 2% of made-up histories, and not on real processes. In about 1% the timeline's last plan was not the answer's. The test after the one above is expected to fail.

**Closed** by [the new records](../settling-from-the-log.md). The plan is now that of the connection that decides the outcome (`tests/records/test_lookups.py::test_the_plan_is_the_one_that_the_reply_ended_under`).
