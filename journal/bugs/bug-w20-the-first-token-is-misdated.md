# W20: A resume's first token was taken for the request's

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** After its first scheduler was killed, a final answer dated the first token at 3.65 s. The client had
it at 0.08 s.

**Cause.** Each connection recorded its own first token, and the timeline took the earliest on record.

**Fix.** Only the first connection dates it. Trusting a resume from position 0 was tried first, and was wrong for 1
request in 1,000 of a live run: a client may rewind, and the connection that sent it tokens may have left no record. A
token that a frozen scheduler wrote after its client had resumed elsewhere is passed over too. So the timeline has the
true time, or none.

**Test.** `tests/api/test_true_outcomes.py::test_a_resume_does_not_date_the_first_token`,
`test_nor_does_it_if_the_first_connection_sent_none_since_another_resume_may_have` and
`test_a_first_token_that_was_written_after_its_client_had_left_is_not_the_requests`. Two earlier cases expected a time
from a resume, from the very records for which it can be false. `resumed_request_misdates_first_token` exits with 0.

**Cost.** A timeline has no `first_token` if a resume sent it, or if the scheduler that did was lost with its ending.
