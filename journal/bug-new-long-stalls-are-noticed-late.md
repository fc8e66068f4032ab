# New: A region whose pods stall for seconds at a time accepts requests that it cannot finish

**Status:** open

**How it showed.** In virtual time, eight pods each stood still for 6 s in every 6.5 s. Their region went on accepting
requests for 13.5 s, and 34 of those 46 missed a deadline of 40 s. The 40 streams that were already running all finished.

**Cause.** One stall cannot be told from a freeze that will not come again, so a pod counts as starved only when its
second stall ends. Until most pods have got that far, each takes new work whenever it wakes, as if it would keep running.

**Fix.** None was tried. To judge by one stall would undo part of [A1](bug-a1-starved-pods-lose-their-streams.md)'s fix,
and make a well region refuse everything after a single freeze. The best lead is to count a second stall as soon as it
begins, and not when it ends. That cannot help the requests that come before any pod has stalled twice.

**Test.**
`tests/scheduler/test_starved_pods.py::test_requests_that_come_early_in_a_starvation_of_long_stalls_are_refused_or_finish`
is expected to fail. The review has no script for this.

**Cost.** None known.

**Known issue.** When most pods of a region start to stand still for seconds at a time, it goes on accepting requests
until they have stalled twice (about 14 s, for stalls of 6 s), and those requests can end with `deadline_exceeded`.
