# L20: A stream that one node had never seen needed an operator

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One node was away when a stream was made, a second was wiped, and the holder restarted. Nobody could lead that stream.

**Cause.** NATS wants every vote when a log is empty, while the blank node waited for a commit.

**Fix.** The blank node asks the others which logs they have. If only one has a stream's, it lends that one its vote: it first learns of the stream
while deaf to all streams, and then runs with a route to the holder alone. Treating the laggard as blank was the lead, but it may have the only copy
of a write to another stream.

At first that worked only with three nodes. With five, two can have missed the stream, and one of those may itself be waiting. So a vote is lent wherever no
majority has a log, to the latest one, and a waiting node that never saw the stream lends its own too. A holder does not wait for a commit
to a group in which it votes already.

With five nodes that still left about one run in four waiting, on overloaded cores. The failing runs were not traced, but three states that nobody would lend to
were then staged: a second stream that was just being made, so that every log of it is empty; a stream that only its leader had logged, with no blank disk; and a waiting node whose log
is merely earlier than the holder's. Now any waiting node lends, unless its own log is later or damaged, and to all holders that tie, since a winner may need every vote.
[Reading this again](bug-new-empty-or-lent-votes.md) found ways to lose a write.

**Test.** `tests/cluster/store/test_last_copies.py::test_a_stream_that_one_node_never_saw_survives_a_wipe_and_its_holders_restart`, and
`test_a_stream_that_two_of_five_never_saw_survives_a_wipe_and_a_restart_of_all` beside it. `test_empty_logs.py` stages the three states. The review has no script.

**Cost.** Lending can take a minute.
