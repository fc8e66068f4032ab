# X12: Settings that a full disk refused were never saved

**Status:** fixed

**How it showed.** Long after there was room, a restart with the store away brought a revoked key back.

**Cause.** The copy was written once, as the settings were taken up.

**Fix.** A task of its own saves whatever is in force, and tries until the disk takes it. `publish` waits for that, and
names the nodes that have not saved. One that restarts while its disk is still full gets the settings from the store or
any peer. If it hears neither, it has only the old ones.

**Test.** `tests/cluster/test_following_settings.py::test_settings_that_a_disk_refused_are_saved_once_it_has_room`,
`tests/cluster/test_publishing.py::test_a_key_is_revoked_despite_a_store_node_that_has_no_peers_and_a_disk_that_is_full`.
`revocation_not_saved_after_full_disk` and `revoked_key_returns_after_full_disk` now exit with 0.

**Cost.** `publish` takes 15 s if a node's disk stays full. The key is refused from the start of that wait.
