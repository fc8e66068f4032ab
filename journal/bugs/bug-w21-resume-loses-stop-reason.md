# W21: A resume from the last event lost `stop_reason`

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A reply that ended at a stop string looked like one that had ended by itself. The same went for a
stop token.

**Cause.** The id said only that the reply had stopped.

**Fix.** The last event's id carries the stop string's index, or the stop token, under its signature.

**Test.** `tests/api/test_resume.py::test_a_stream_resumes_from_every_event_at_a_full_scheduler`, and
`test_a_resume_from_the_last_event_names_the_token_that_stopped_the_reply`. The review's `resume_loses_stop_reason` now
exits with 0.

**Cost.** A few bytes in one id.
