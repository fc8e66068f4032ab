# New: A try that still waited was accepted as well as the next

**Status:** fixed

**Found by:** an independent tester of the request log, by reading

**How it showed.** A call's first try waited at admission, and a proxy kept it open after its client had left. The second try was served, and then the first too.

**Cause.** A call's key was checked when a try arrived, but was known only once one was accepted.

**Fix.** A later try's question also ends the earlier ones that are not yet accepted, with `429`, wherever it is heard. One that arrives after it asks in its turn.
It breaks off one that is accepted too, since a scheduler that wakes from a pause may read its grant first, and answer too late.
A scheduler that does not hear it is [a known issue](bug-new-lost-status-line.md).

**Test.** `tests/api/test_one_call.py::test_a_try_that_a_proxy_keeps_waiting_is_not_accepted_after_the_next` and
`test_a_try_that_was_accepted_before_a_late_question_is_heard_does_not_complete`.

**Cost.** Each scheduler remembers the keys of the last 20,000 such questions.
A try that is broken off may need a new attempt when the next resumes it.
