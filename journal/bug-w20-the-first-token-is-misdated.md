# W20: A resume's first token was taken for the request's

**Status:** fixed

**How it showed.** After its first scheduler was killed, a final answer dated the first token at 3.65 s. The client had
it at 0.08 s.

**Cause.** Each connection recorded its own first token, and the timeline took the earliest on record.

**Fix.** A resume records one only if its client had no token. One that a frozen scheduler wrote after its client had
resumed elsewhere is passed over. So the timeline has the true time, or none.

**Test.** `tests/api/test_true_outcomes.py::test_a_resumes_first_token_is_the_requests_only_if_its_client_had_none` and
`test_a_first_token_that_was_written_after_its_client_had_left_is_not_the_requests`.
`resumed_request_misdates_first_token` exits with 0.

**Cost.** A timeline has no `first_token` if the scheduler that sent it was lost with its ending. A client that
resumes from before its first token is taken not to have had it.
