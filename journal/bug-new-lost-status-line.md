# A call whose `200` was lost became two requests

**Status:** partly fixed

**How it showed.** Found while fixing W13. A proxy swallowed a whole answer, status line and all. The shipped client
sent the call again, and both requests were completed and billed.

**Cause.** A client that has heard nothing has no id, and cannot tell a lost answer from a frozen scheduler.

**Fix.** Every try of a call has the same `X-Call-Key`. After one that went unanswered, the next scheduler asks the
others whether they accepted that key, and if so resumes that request (`api/calls.py`). The key goes to a peer with the
copy of the request's records, for which a completion already waits. A first try that arrives after the second is
recognised by a scheduler that knows the key. A key is hashed with its tenant's name, and the id that it leads to is
signed for that tenant.

That fails if both schedulers are dead or cut off. To wait for them would stop the client
from leaving a frozen scheduler, and to let the client choose the id would let a request skip admission as a resume. A
key in the store would come half a second too late, and not at all from a region that is cut off. The best lead is to
hold a completion until the client has confirmed its `200`, which costs every call a second request.

**Test.** `tests/api/test_one_call.py::test_a_call_whose_whole_answer_is_lost_is_still_one_request`,
`test_a_try_that_is_overtaken_by_the_next_is_not_a_second_request`, `test_a_flood_of_keys_takes_bounded_memory`, and
`test_a_call_is_one_request_though_its_scheduler_is_lost_with_its_answer`, whose second case is expected to fail. The
review has no script for it.

**Cost.** Two headers and two messages, and about 200 bytes to a peer for each call. A request that leaves a frozen
scheduler waits up to 0.3 s more, or a tenth of its time, which the simulator does not model. A scheduler keeps up to
50,000 keys, its peer's included, for ten minutes.

**Known issue.** If no byte of an answer reaches the shipped client, and both the scheduler that wrote it and the peer
with its copy are then out of reach (or have since had ten minutes, or 50,000 calls, to forget it), the call is sent again and a reply that had already been completed is billed twice.
