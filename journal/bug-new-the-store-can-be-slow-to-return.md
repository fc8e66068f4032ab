# New: After all of its nodes restart under load, the store can take over 25 s to return

**Status:** open

**How it showed.** Three nodes in three regions were killed together, on four idle cores. With no load, every node took writes to every stream within
21 s, in 6 restarts of two or three. Under the audit's load that took 20, 20, 20, 25 and 40 s, though the first node to open took them within 14 s.
With three such clusters on those cores, it took over 25 s in 8 restarts of 16. A busy fleet's last scheduler once waited 51 s.

**Cause.** Under load the logs differ, so two or all three nodes are each left out of some Raft group. Each must then restart its server to be let in,
they do so one after another, and each restart costs the groups that needed it an election of 4 to 9 s. A node that is deaf to a table also needs a
direct read to check its gaps. Those are denied until a peer has caught up, and allowing them again breaks a route for a second.

**Fix.** A node that was catching up took a deaf replica's answer for the leader's, and asked again until it was lucky. That is fixed, but it did not
shorten the slow cases. The best leads are to have the nodes restart together, or to lift their deafness by a reload. The second needs NATS to stop
sending a malformed subscription when a route's permissions widen.

**Test.** `tests/cluster/store/test_turns.py::test_a_node_hears_the_leader_though_a_deaf_replica_always_answers_first` passes.
`tests/cluster/store/test_last_copies.py::test_nodes_that_restart_together_lose_no_time_to_a_broken_route` is expected to fail. It shows only the broken
route, since the time depends on chance.

**Cost.** None known.

**Known issue.** After all store nodes restart at once under load, some schedulers can wait 50 s, and not 25, before the store takes their writes; requests
are served meanwhile, and nothing is lost.
