# A call whose `200` was lost became two requests

**Status:** partly fixed

**Found by:** a developer, while fixing W13

**How it showed.** Found while fixing W13. A proxy swallowed a whole answer, status line and all. The shipped client
sent the call again, and both requests were completed and billed.

**Cause.** A client that has heard nothing has no id, and cannot tell a lost answer from a frozen scheduler.

**Fix.** Every try of a call has the same `X-Call-Key`. After one that went unanswered, the next scheduler asks the
others whether they accepted that key, and if so resumes that request (`api/calls.py`). The key goes to a neighbour
and to another region with the copies of the request's records, for which a completion waits. A first try that arrives
after the second is recognised by a scheduler that knows the key. A key is hashed with its tenant's name, and the id
that it leads to is signed for that tenant.

At first the wait for the others was a tenth of the time left, which could be less than a round trip: a tester's 8 calls with deadlines of 2 s were all billed
twice. It is now at least the longest round trip and 50 ms, and a try that has not that long is refused.

That fails if all who know the key are dead or cut off, and no scheduler can mend that. One that is cut off must go on
completing replies, and the client of one that is frozen must be served elsewhere. To the client and to the second
scheduler those two look exactly alike. Nor can the bills be merged afterwards, since a completion is final. Only the
client could tell the first scheduler that its `200` has come. To hold each completion for that would cost every call a
second request, which behind a load balancer goes to another scheduler: so, in the very case, to one that is out of reach.

**Test.** `tests/api/test_one_call.py::test_a_call_whose_whole_answer_is_lost_is_still_one_request`,
`test_a_try_that_is_overtaken_by_the_next_is_not_a_second_request`, `test_a_flood_of_keys_takes_bounded_memory`,
`test_a_key_is_known_until_its_calls_deadline_however_far_that_is`,
`test_a_try_with_little_time_left_still_waits_for_an_answer_from_far_away`, `test_so_it_is_though_that_whole_region_is_lost`, and `test_a_call_is_one_request_though_its_scheduler_is_lost_with_its_answer`,
whose second case is expected to fail. The review has no script for it.

**Cost.** Two headers and two messages, and about 200 bytes to two peers for each call. A request that leaves a frozen
scheduler waits up to 0.3 s more, or the longest round trip if its time is short, which the simulator does not model. A scheduler keeps up to
75,000 keys, its peers' included, for ten minutes or until the call's deadline, if that is later. Some such bound must remain.

**Since closed.** [Resolving a resume from its records](../resolving-a-resume.md) replaced this mechanism, and removed what was left of the bug.
its copies, at a neighbour and in another region (or each has seen 75,000 calls since), the call is sent again and a reply
that had already been completed is billed twice.
