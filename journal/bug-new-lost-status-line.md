# A call whose `200` was lost became two requests

**Status:** partly fixed

**How it showed.** Found while fixing W13. A proxy swallowed a whole answer, status line and all. The shipped client
sent the call again, and both requests were completed and billed.

**Cause.** A client that has heard nothing has no id, and cannot tell a lost answer from a frozen scheduler.

**Fix.** Every try of a call has the same `X-Call-Key`. After one that went unanswered, the next scheduler asks the
others whether they accepted that key, and if so resumes that request (`api/calls.py`). That fails if the first
scheduler is also dead or cut off. To wait for it would stop the client from leaving a frozen scheduler, and to let the
client choose the id would let a request skip admission as a resume. The best lead is to put the key in the request log,
where a look-up by key would need an index.

**Test.** `tests/api/test_one_call.py::test_a_call_whose_whole_answer_is_lost_is_still_one_request`.
`test_so_is_one_whose_scheduler_is_lost_just_after_its_whole_answer` is expected to fail. The review has no script for
it.

**Cost.** Two headers and two messages. A request that leaves a frozen scheduler waits up to 0.3 s more, or a tenth of
its time, which the simulator does not model. A scheduler keeps up to 50,000 keys for two minutes.

**Known issue.** If no byte of an answer reaches the shipped client, and the scheduler that wrote it is then lost too,
the call is sent again and a reply that had already been completed is billed twice.
