# W11: The end of a completed reply could not be fetched in the last 1.45 s

**Status:** fixed

**How it showed.** A client lost the end of a reply, and resumed a second before its deadline. It heard
`resume_timed_out`, and the record said `completed`.

**Cause.** A resume that late may follow a timeout on another connection, to which nothing may be added. So it was
failed without asking anybody.

**Fix.** It now asks the store and the other schedulers, for at most 0.3 s, whether the request is on record as
`completed`. If so the reply is replayed, until 0.3 s before the deadline or less. The pod's word would not do: it may
have finished a reply whose client had already been told that it timed out. A completion is final, so no record changes.
If neither the store nor the completing scheduler answers in time, the error still says that the status is unknown.

That left a gap. A resume that came just before the cutoff was given up a moment later, so it had less time than a later
one. Such a resume now asks too, while it is served, and gets the same narrow margin
(`test_so_can_it_by_a_resume_that_comes_just_before_it_would_be_given_up`).

**Test.** `tests/api/test_resume.py::test_the_end_of_a_reply_that_completed_can_be_fetched_until_its_deadline`, and
`test_a_resume_adds_nothing_to_a_reply_that_was_given_up`. That replaces two tests which expected the timeout for a
reply that had completed. The review's `end_of_reply_cannot_be_fetched` and `lost_ending_not_fetched` now exit with 0.

**Cost.** A late resume costs a look-up, and hears `resume_timed_out` up to 0.3 s later if a scheduler is silent.
