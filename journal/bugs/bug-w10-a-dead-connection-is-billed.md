# W10: A connection that died in silence was billed, and called running

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A client left a dead connection, resumed elsewhere and hung up at 121 tokens. The first scheduler
made the reply again into the dead socket, and billed 400, final. It also said `running` of a reply that had ended
elsewhere.

**Cause.** A stream that a resume had claimed got a new attempt. Only a socket's state was checked before a completion.
One open connection was enough for `running`.

**Fix.** A claimed stream's connection is broken off. A connection whose data is being sent again, unacknowledged,
counts as congested: it is written to, and completed, only once its path is back. A slow reader answers the kernel's
probes, so it is not affected. A resumable stream is `running` only if every scheduler answers. `test_pod_health.py`
expected the second attempt, and now expects none.

**Test.**
`tests/scheduler/test_failover.py::test_a_reply_is_not_made_again_for_a_connection_that_its_client_left_in_silence`,
`tests/api/test_true_outcomes.py::test_a_reply_is_neither_billed_nor_completed_into_a_connection_that_has_died` and
`test_an_open_connection_is_not_called_running_while_another_scheduler_is_silent`.
`dead_connection_completes_cancelled_request` and `ended_request_is_called_running` exit with 0.

**Cost.** While any scheduler is silent, open resumable streams are `unknown`. Up to 1,000 connections are checked a
second, at a system call each, so a dead one is still billed for about a second, or a second for each thousand streams.
Only Linux tells. A stale resume makes a live client resume once more.
