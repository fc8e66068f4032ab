# New: A region whose pods stalled for seconds at a time accepted requests that it could not finish

**Status:** fixed

**Found by:** the project's developers, in virtual time

**How it showed.** In virtual time, eight pods each stood still for 6 s in every 6.5 s. Their region went on accepting
requests for 13.5 s, and 34 of those 46 missed a deadline of 40 s. The 40 streams that were already running all finished.

**Cause.** One stall cannot be told from a freeze that will not come again, so a pod counts as starved only when its
second stall ends. Until most pods had got that far, each took new work whenever it woke, as if it would keep running.

**Fix.** After a stall of over 2 s, a pod gets no new requests until it has run for a quarter as long, 2.5 s at most.
Recoveries may use it at once. If most pods are waking, a request waits for them. Eight patterns with stalls of 2.5 to 14 s now miss nothing. A pod that has run
for longer than that is taken to be well, so a second stall is then a new fault: with 3 s between stalls of 14 s, 5 of 26 requests ran out of time.

**Test.**
`tests/scheduler/test_starved_pods.py::test_requests_that_come_early_in_a_starvation_of_long_stalls_are_refused_or_finish`,
and `test_a_hiccup_and_a_long_freeze_some_seconds_later_are_no_starvation` for the single freeze. The review has no script for this.

**Cost.** A pod that was frozen is idle for up to 2.5 s more, and first tokens are that much later if all were. Those
that waited then ask together, and late, so a server may refuse most of them: one refused 6 prompts of 3,000 tokens that it used to serve. `Load`
has a new last field.
