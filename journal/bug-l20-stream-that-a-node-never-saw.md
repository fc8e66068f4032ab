# L20: A stream that one node had never seen needed an operator

**Status:** fixed

**How it showed.** One node was away when a stream was made, a second was wiped, and the holder restarted. Nobody could lead that stream.

**Cause.** NATS wants every vote when a log is empty, while the blank node waited for a commit.

**Fix.** The blank node asks the others which logs they have. If only one has a stream's, it lends that one its vote: it first learns of the stream
while deaf to all streams, and then runs with a route to the holder alone. Treating the laggard as blank was the lead, but it may have the only copy
of a write to another stream.

At first that worked only with three nodes. With five, two can have missed the stream, and one of those may itself be waiting. So a vote is lent wherever no
majority has a log, to the latest one, and a waiting node that never saw the stream lends its own too.

**Test.** `tests/cluster/store/test_last_copies.py::test_a_stream_that_one_node_never_saw_survives_a_wipe_and_its_holders_restart`, and
`test_a_stream_that_two_of_five_never_saw_survives_a_wipe_and_a_restart_of_all` beside it. The review has no script.

**Cost.** None known.
