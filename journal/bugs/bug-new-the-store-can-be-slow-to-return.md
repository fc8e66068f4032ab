# New: After all of its nodes restarted under load, the store could take over 25 s to return

**Status:** fixed

**Found by:** the project's developers, under the live audit's load

**How it showed.** Three nodes in three regions were killed together under the audit's load. The last took writes to every stream after 20 to 40 s, and a
busy fleet's last scheduler once waited 51 s.

**Cause.** Under load the logs differ, so two or all three nodes are each deaf to some Raft group, and must restart their servers to be let in.

- Each such restart cost an election of 4 to 9 s: the node left without voting for its successor, and came back with the later terms in which it had
  stood unheard.
- A deaf server answers "no leader" first, so its node checked its tables' gaps by direct reads, which were denied until a peer had caught up.
- The reload that allowed them again broke one route, and never told the other.

**Fix.** A restricted server ends as a lame duck, two that need each other take turns, and the terms of its deaf groups are put back. It asks about
gaps from NATS's own account, where every answer is delivered. A reload changes only what a node's own clients may do. A server that is deaf to the list of
streams refuses reads after ten seconds, which would stop those checks, so if it leads a stream it hands over and starts again. Who may vote, and when, is as it was.

**Test.** `tests/cluster/store/test_restricted_servers.py`, and in `tests/cluster/store/test_last_copies.py`,
`test_nodes_that_restart_together_lose_no_time_to_a_broken_route` and
`test_a_node_that_leads_a_table_but_is_deaf_to_the_list_of_streams_does_not_stop_the_store`. Of 12 restarts under the audit's load, on busy cores, the last node took writes after 13 to 24 s, and after 16 s at the median.

**Cost.** A node that was let in before it had caught up serves direct reads only to its own clients, until its next start. NATS's elections are random, so
the time has no hard bound. With five nodes, on overloaded cores, the first took writes after 12 to 20 s, and the last after 15 to 30, in 6 restarts.
