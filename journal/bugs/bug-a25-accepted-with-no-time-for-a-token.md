# A25: A request was accepted with no time for a token

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** An idle fleet accepted 1.5 s of prefill with a deadline of 2 s, and ended it before its first token.

**Cause.** The first token was due by the deadline, though a request is given up a margin before that.

**Fix.** It is due by the time of giving up, for every kind of new request. A review found the opposite fault in `flex` work, which
kept most of a short deadline for its reply: an idle fleet refused 2 s of prefill with a deadline of 5 s. It now has at least as long as other work.

**Test.** `tests/scheduler/test_what_can_finish.py::test_a_request_that_can_have_no_token_before_it_is_given_up_is_refused`, and
`test_flex_work_that_has_time_for_a_token_is_accepted_by_an_idle_fleet`.
`accepted_with_no_time_for_a_token` exits with 0.

**Cost.** None known.
