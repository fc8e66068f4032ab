# A stream that was made during a cold start kept a store node out for ever

**Status:** fixed

**Found by:** CI, which failed `test_it_survives_a_backup_and_a_restore[09c286b-up-killed]` once. A model that tested the store at its limits then set the order with pauses.

**How it showed.** One node waited "for a majority to commit" to `outcomes-left`, and `up` never became ready. Any start that makes a stream was open to it.

**Cause.** `list_streams` asked for the unopened streams, and then for all. One that was made in between passed for open. `commit_to_all` then waited on it and never listed again, while the stream, whose Raft logs were empty, needed the waiting node's vote.

**Fix.** The questions are asked in the other order. Either answer may still be a deposed leader's, so `commit_to_all` also lists again every 2 s while it waits. NATS cannot answer both in one question: its list of configurations waits for each stream's leader.

**Cost.** Two more questions every 2 s from a node that waits.

**Test.** `tests/cluster/store/test_new_streams.py`.
