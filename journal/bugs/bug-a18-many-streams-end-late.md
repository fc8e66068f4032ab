# A18: Hundreds of streams that broke together ended after their deadline

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With 300 streams in one client and a frozen scheduler, most raised up to 0.15 s late.

**Cause.** Near the deadline all resumes went at once, and the client began to raise only when the deadline had passed.
Its own work took a second.

**Fix.** The client raises 50 ms early, and 3 ms earlier for each other stream that has just broken near its deadline,
up to 0.8 s. Resumes take turns to the end, and one with no turn 0.4 s before its deadline raises.

**Test.**
`tests/api/test_heartbeats.py::test_streams_that_break_just_before_their_deadlines_are_each_given_time_to_raise_in`. The
review's `many_streams_end_after_deadline` now exits with 0: the last ending came about 0.1 s early.

**Cost.** In such a burst most endings are the client's own `deadline_exceeded`, with the status unknown. A process that
is too starved to read its streams on time can still be late.
