# L20: A stream that one node had never seen needed an operator

**Status:** partly fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One node was away when a stream was made, a second was wiped, and the holder restarted. Nobody could lead that stream.

**Cause.** NATS wants every vote when a log is empty, while the blank node waited for a commit.

**Fix.** The blank node asks the others which logs they have. If only one has a stream's, it lends that one its vote: it first learns of the stream
while deaf to all streams, and then runs with a route to the holder alone. Treating the laggard as blank was the lead, but it may have the only copy
of a write to another stream.

At first that worked only with three nodes. With five, two can have missed the stream, and one of those may itself be waiting. So a vote is lent wherever no
majority has a log, to the latest one, and a waiting node that never saw the stream lends its own too. A holder does not wait for a commit
to a group in which it votes already.

With five nodes that still leaves about one run in four waiting, on overloaded cores, after the stream has got its leader. The cause was not found. The lead is
a second stream that was being made as the two left, where one has an empty log, so that NATS wants every vote, and the other has a log, and so lends none.

**Test.** `tests/cluster/store/test_last_copies.py::test_a_stream_that_one_node_never_saw_survives_a_wipe_and_its_holders_restart`, and
`test_a_stream_that_two_of_five_never_saw_survives_a_wipe_and_a_restart_of_all` beside it, which fails by chance, and so is marked as expected to, but not strictly. The review has no script.

**Cost.** With five nodes, lending can take a minute.

**Known issue.** In a store of five, if two nodes are away in the seconds in which its streams are made, and a third is erased before they have caught up, some streams can stay
without a leader and two nodes keep waiting; nothing is lost.
