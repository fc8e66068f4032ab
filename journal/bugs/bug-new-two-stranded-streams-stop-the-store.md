# New: Two stranded streams stopped the store

**Status:** fixed

**Found by:** an independent tester of the fix for [a closed giver](bug-new-a-closed-giver-was-lent-no-vote.md)

**How it showed.** All three nodes were killed, and Raft logs were emptied so that one stream had a log on one node, and another on none. Only one node opened, and `publish` gave up after 165 s, 2 times of 2. It did so before that fix too. Three plain kills while streams were being made left at most one such stream, and recovered.

**Cause.** Each group wants every vote, and a different node is left out of each. A node lends only once most of its peers run, and neither runs until the other has lent.

**Fix.** With three nodes, one of the two is always left out of the list of streams too. Where too few of its peers run, that one also counts a peer that waits with a whole disk and votes on that list.
Such a peer tells its present logs on its own port, and no vote is lent until it has. The loan is then as any other: with routes only to the holders of the latest log, so it can elect nobody who lacks a write.
A node that votes on the list never lends in this way, so two never lend to each other.

That is not enough for five nodes, which leave two out of the list. With each stream logged on only one of those two, three nodes still waited after 130 and 240 s, 2 times of 2.
Neither holder counts for a loan, the third that waits votes on the list and so lends to no waiting peer, and NATS wants two loans at once. Nor is it enough for three if the holder that votes on the list has a damaged replica of another stream, since it then does not count: two shards took no write in 130 s, 2 times of 2.
No fix for either was tried: nothing is lost, and a wrong loan could lose writes.

**Test.** `tests/cluster/store/test_empty_logs.py::test_two_stranded_streams_get_leaders_though_a_different_node_is_left_out_of_each`,
`tests/cluster/store/test_lending.py::test_a_waiting_peer_counts_for_a_loan_only_by_the_logs_that_it_has_now`, and
`tests/cluster/store/test_lending.py::test_one_of_two_nodes_lends_though_each_is_left_out_of_another_stranded_stream`.
By hand, the first case opened in 38 to 43 s, 3 times of 3. With five nodes it opened in 49 and 73 s.
`tests/cluster/store/test_lending.py::test_one_of_five_nodes_lends_though_two_streams_are_stranded` and
`tests/cluster/store/test_lending.py::test_one_of_two_nodes_lends_though_another_replica_is_damaged` are expected to fail.

**Cost.** The loans are made one after the other, so that is slower than a plain restart. A waiting node's report has one more field.

**Closed.** A stream takes no write until every node has an entry of its log, and no node waits for a stream that is still being made. See [founding a store once](../founding-a-store-once.md). The test is now in `tests/cluster/store/test_founding.py`.
