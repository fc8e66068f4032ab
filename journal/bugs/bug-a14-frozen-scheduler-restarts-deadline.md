# A14: A request that waited at a frozen scheduler got a fresh deadline

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A prompt of 30,000 tokens ended 4.7 s late. So did any request with a deadline of 100 s or more.

**Cause.** The kernel was asked when data last came only for short deadlines, and only after the read, which had let in
more of a large body.

**Fix.** It is asked before the first read of every request. A new request whose time has gone by is refused. A request
that comes with the end of a TLS handshake counts too
(`test_so_does_the_time_of_a_request_that_came_with_the_end_of_a_handshake`). An earlier wait in the handshake does not,
since the request has not been sent by then.

**Test.** `tests/api/test_server.py::test_time_spent_unread_at_a_frozen_scheduler_comes_out_of_the_deadline`, and
`test_a_request_whose_time_went_by_unread_is_refused`. The review's `frozen_scheduler_restarts_deadline` now exits with
0.

**Cost.** One system call for each request.
