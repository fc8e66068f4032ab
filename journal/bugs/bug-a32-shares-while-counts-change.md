# A32: A link's share could be exceeded while counts change, or by two nodes of one name

**Status:** fixed since, as [two nodes of one name](../two-nodes-of-one-name.md) says

**Found by:** the outside review of 0.2.0

**How it showed.** By reading, and then by tests. Nodes with old and new counts divide a link differently, and two nodes
of one name each spend its quota.

**Cause.** Each node works its quota out from the fleet that it started with, and trusts its name.

**Fix.** Members state their counts. While a region's differ, its gate leases nothing, and each node keeps to a quota
that leaves room for the most senders of each kind that anyone states. A node exits when the store lists a newer one of
its name, or when any peer that hears the newer one says so in a handshake. One at its own address does not count: that is its earlier
start, whose last words are still arriving, and whose clock was ahead. A frozen pod's engine keeps to the declared
memory since A10, as all that a reply may grow to is reserved unless the engine keeps the limit itself.

What remains is a node that has had no word of the other, from the store or from a peer. All that it sees is what it would see if the other did not
exist, and then it must go on sending its whole quota. So it does here too, and the two add up to more than the share. Only a quota that lapses unless
the store renews it would prevent that, and traffic between regions would then stop whenever the store did.

**Test.** `tests/link/test_changing_counts.py`, where the case of nodes that have not met is expected to fail;
`tests/runtime/test_membership.py::test_of_two_running_nodes_of_one_name_the_older_stops`; and the last four tests of
`tests/runtime/test_rpc.py`. There is no script. For the memory,
`tests/engine/vllm/test_attempts_kept_apart.py::test_an_engine_keeps_to_the_declared_memory_while_its_pod_reads_and_stops_nothing`.

**Cost.** No KV cache leaves a region while it restarts with other counts, and on a link that is barely wide enough nor
do the longest prompts. `Member` and the greeting each have one more field.

**Known issue.** Two nodes of one name, or with different counts on a very narrow link, can exceed a link's share until
the store or a peer tells them of each other, so change counts in the order that operations.md gives.
