# The front's own `response.failed` had no id

**Status:** fixed

**Found by:** the check of the promises

**How it showed.** A Responses stream whose scheduler stayed paused ended with an empty `id`.

**Cause.** `Relay._fail` did not pass the request's id on.

**Fix.** It does.

**Test.** `tests/api/test_front.py::test_a_failure_that_the_front_sends_itself_names_the_response`.

**Cost.** None.
