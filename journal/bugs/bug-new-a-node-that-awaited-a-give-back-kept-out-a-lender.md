# New: A store node that awaited a give-back kept the giver from lending its vote

**Status:** fixed

**Found by:** the tests of restored teachers in `tests/cluster/store/test_lost_leaders.py`, on a busy machine

**How it showed.** Two nodes were restored from backups that had been taken while a stream was being made, and the third was half-learned. Two minutes on, that stream had no leader, and nothing had been given back.

**Cause.** With an empty log among the voters, NATS wants every vote, and a waiting node lends its own only once most nodes are open. The first of the restored two kept its port shut for the give-back.
That reason ends once most nodes run, but it looked again only after every stream had committed.

**Fix.** It opens as soon as most nodes run, as the second always did, unless it has something to give back itself.

**Test.** `tests/cluster/store/test_giving_back.py::test_one_that_waits_for_a_give_back_opens_once_most_run_though_a_stream_cannot_commit`.
By hand, with that stream's Raft log emptied in one backup or in both, the records came back in 21 and 27 s, and without the fix not in 70.

**Cost.** None that we know of.
