# X9: A scheduler stayed with a store node that was cut off

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** It took a revoked key for over a minute, with the majority in reach. `publish` exited with 0 at "0 of
1 nodes".

**Cause.** A connection moved only when it broke, and an isolated server goes on answering pings and direct reads.

**Fix.** A connection asks for the control table's leader every 2 s. If that fails it tries the other servers, and moves
only to one that passes the same test, so a store with no majority causes no churn. `publish` exits with 1 if a node
answers and stays on the old settings.

At first the probe moved every node off its nearest server at start-up, when the first election ended between two
questions, and each move closed a client with requests in flight. Now the present server is asked once more before it is
left, and its client stays open for as long as a request may wait.

**Test.** `tests/runtime/test_store.py::test_a_server_that_reaches_no_leader_is_left_but_only_for_one_that_does`,
`tests/runtime/test_store.py::test_an_election_that_ends_between_two_probes_moves_nobody`,
`tests/runtime/test_store.py::test_a_request_that_is_in_flight_at_a_move_gets_its_answer`,
`tests/cluster/test_publishing.py::test_a_key_is_revoked_despite_a_store_node_that_has_no_peers_and_a_disk_that_is_full`.
`isolated_store_node_holds_its_clients` now exits with 0.

**Cost.** One small read from each node every 2 s. In a fleet of over 200 pods they ask less often, 100 times a second
in all, and so take longer to move. The second question adds up to 2 s to a move.
