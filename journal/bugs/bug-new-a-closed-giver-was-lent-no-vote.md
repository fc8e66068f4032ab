# New: A store node that stayed closed to give back was lent no vote

**Status:** fixed

**Found by:** `tests/cluster/store/test_last_copies.py::test_what_several_have_set_aside_is_given_back_once`, once, on a busy machine

**How it showed.** All three nodes stopped just as `members` was being made, and only one had an entry in its Raft log. That one also had data set aside.
Two minutes on, `members` had no leader, two nodes were closed, and nothing had been given back.

**Cause.** With an empty log among the voters, NATS wants every vote. A waiting node lent its own only once most nodes were open, since only a keeper could tell it a node's present logs.
But a node that has something to give back stays closed until every stream has committed. The same held for a node that must join a group with too few whole replicas, and for a damaged one that waits to see that it is not needed.

**Fix.** A node that votes in every group, and is still closed, tells its present logs on its own port, and counts as an open one does in those three decisions. If no port is open, the lender asks through a relay whether the list of streams has a leader.
Its other relay stops for the loan, since peers refuse a second server of one name. No port opens any sooner: that would let the store deny what was set aside.

**Test.** `tests/cluster/store/test_empty_logs.py::test_a_node_that_stays_closed_to_give_back_is_lent_a_vote`, and `tests/cluster/store/test_lending.py::test_a_closed_node_is_judged_by_the_logs_that_it_has_now`.

**Cost.** If no port is open, the lender may itself be let in up to 30 s later than the others.
