# A17: A resume got `503` at every scheduler until its deadline

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** In three ways: idle connections held its tenant's share, its request had had 200 connections, or its
tenant's reserve in the request log was used up.

**Cause.** Each limit refused a resume, and all schedulers reached it together.

**Fix.** An idle connection of the same tenant makes way. Beyond its room in the log, a request's connections to a
scheduler are recorded as one, which ends with a completion or at the deadline (`api/request_log/resumes.py`). Part of
the reserve is kept for that. A resume that still finds no room gets `503` while it has time to go elsewhere, and then
`resume_timed_out`.

**Test.** `tests/api/test_quotas.py::test_an_idle_connection_makes_way_for_a_resume` and
`test_a_resume_for_which_there_is_no_room_hears_its_ending_in_the_end`, and
`tests/api/test_request_log.py::test_a_stream_that_breaks_without_end_is_served_and_its_outcome_is_true`. Two tests that
expected the `503` now expect service, with the same bounds on what is recorded. The review's
`resume_is_refused_everywhere` now exits with 0.

**Cost.** The timeline of such a request leaves out its merged connections, and all but their last plan.
