# X10: A scheduler that lost only the store took a revoked key

**Status:** fixed

**How it showed.** It heard every other node, and took the key for as long as the cut lasted.

**Cause.** Settings came only from the store.

**Fix.** About once a second each scheduler, and any node that the store does not answer, tells up to four peers its
serial. One that has newer settings sends them. A starting scheduler asks before it serves. Over a link the answer is
paced like any message, so a list of tenants that is larger than the sender's burst passes only within a region.

**Test.**
`tests/cluster/test_following_settings.py::test_nodes_that_are_cut_off_from_the_store_hear_of_a_revocation_from_any_peer`,
`tests/cluster/test_publishing.py::test_a_key_is_revoked_despite_a_store_node_that_has_no_peers_and_a_disk_that_is_full`.
`cut_from_store_keeps_revoked_key` now exits with 0. The key was refused within 3 to 5 s.

**Cost.** Two new kinds of message. A scheduler starts up to 0.5 s later.
