# W11: The end of a completed reply could not be fetched in the last 1.45 s

**Status:** partly fixed

**How it showed.** A client lost the end of a reply, and resumed a second before its deadline. It heard
`resume_timed_out`, and the record said `completed`.

**Cause.** A resume that late may follow a timeout on another connection, to which nothing may be added. So it was
failed without asking anybody.

**Fix.** It now asks the store and the other schedulers, for at most 0.3 s, whether the request is on record as
`completed`. If so the reply is replayed, until 0.3 s before the deadline or less. The pod's word would not do: it may
have finished a reply whose client had already been told that it timed out. A completion is final, so no record changes.
The first word of a completion is enough, from the store, its scheduler, or the peer that holds its copy. If none of them
answers in time, the error says that the status is unknown.

That left a gap. A resume that came just before the cutoff was given up a moment later, so it had less time than a later
one. Such a resume now asks too, while it is served, and gets the same narrow margin
(`test_so_can_it_by_a_resume_that_comes_just_before_it_would_be_given_up`).

What is left is at odds with ending before the deadline. A look-up and a far pod take up to two round trips, and a resume
in the last half second has no time for them. A narrower margin would make more errors late. The best lead is to keep a
completed reply's last tokens with its record, which would save one trip.

**Test.** `tests/api/test_resume.py::test_the_end_of_a_reply_that_completed_can_be_fetched_until_its_deadline`, and
`test_a_resume_adds_nothing_to_a_reply_that_was_given_up`. That replaces two tests which expected the timeout for a
reply that had completed. The review's `end_of_reply_cannot_be_fetched` and `lost_ending_not_fetched` now exit with 0.
`test_so_can_it_while_a_scheduler_is_silent` has a case that is expected to fail.

**Cost.** A late resume costs a look-up, and hears `resume_timed_out` up to 0.3 s later if a scheduler is silent. The
replay of a completed reply has a margin of only 0.3 s: on saturated cores, 10 of some 250 ended up to 0.19 s late.

**Known issue.** A client that loses the end of a completed reply may get `resume_timed_out` for it if it resumes in about
the last half second before its deadline, or in the last 1.5 s while the nodes that know of the completion are silent or
overloaded, or sooner if its tenant is at `max_streams`. On a scheduler that is short of CPU, such a resume can end 0.2 s late.
