# X10: A scheduler that lost only the store took a revoked key

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** It heard every other node, and took the key for as long as the cut lasted.

**Cause.** Settings came only from the store.

**Fix.** About once a second each scheduler, and any node that the store does not answer, tells up to four peers its
serial. One that has newer settings sends them. A starting scheduler asks before it serves. They go in pieces of 30 KB, since a
link drops any message that is larger than its sender's burst. A node that is told a higher serial asks in turn, since
its own store replica may be a stale one.

**Test.**
`tests/cluster/test_following_settings.py::test_nodes_that_are_cut_off_from_the_store_hear_of_a_revocation_from_any_peer`,
`tests/cluster/test_following_settings.py::test_a_pod_on_a_stale_replica_hears_of_a_revocation_from_a_scheduler`,
`tests/cluster/test_following_settings.py::test_a_list_of_tenants_that_no_message_can_hold_is_passed_on_all_the_same`,
`tests/cluster/test_publishing.py::test_a_key_is_revoked_despite_a_store_node_that_has_no_peers_and_a_disk_that_is_full`.
`cut_from_store_keeps_revoked_key` now exits with 0. The key was refused within 3 to 5 s.

**Cost.** Two new kinds of message. A scheduler starts up to 0.5 s later. Each 30 KB of tenants takes one round trip.
