# W20: A resume's first token was taken for the request's

**Status:** partly fixed

**How it showed.** After its first scheduler was killed, a final answer dated the first token at 3.65 s. The client had
it at 0.08 s.

**Cause.** Each connection recorded its own first token, and the timeline took the earliest on record.

**Fix.** A resume records one only if its client had no token. One that a frozen scheduler wrote after its client had
resumed elsewhere is passed over. So the timeline has the true time, or none.

One case is left, about 1 request in 1,000 of a live run whose clients rewind on purpose. The lead is to give no time
whenever an earlier connection has no recorded ending, at the cost of some true ones.

**Test.** `tests/api/test_true_outcomes.py::test_a_resumes_first_token_is_the_requests_only_if_its_client_had_none` and
`test_a_first_token_that_was_written_after_its_client_had_left_is_not_the_requests`.
`resumed_request_misdates_first_token` exits with 0.
`test_a_resume_from_before_the_tokens_that_its_client_had_does_not_date_the_first` is expected to fail.

**Cost.** A timeline has no `first_token` if the scheduler that sent it was lost with its ending.

**Known issue.** If a client that has had tokens resumes from before the first of them, and the first connection's ending is not on
record, the `timeline` gives the resume's `first_token`, which is too late.
