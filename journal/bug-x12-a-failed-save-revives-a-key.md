# X12: Settings that a full disk refused were never saved

**Status:** partly fixed

**How it showed.** Long after there was room, a restart with the store away brought a revoked key back.

**Cause.** The copy was written once, as the settings were taken up.

**Fix.** A task of its own saves whatever is in force, and tries until the disk takes it. `publish` waits for that, and
names the nodes that have not saved. One that restarts while its disk is still full gets the settings from the store or
any peer. If it hears neither, it has only the old ones: a disk that took no write looks just like one that missed
nothing, and a scheduler must be able to start from its disk alone. Space set aside for the next copy would help on
some file systems. That has not been tried.

**Test.** `tests/cluster/test_following_settings.py::test_settings_that_a_disk_refused_are_saved_once_it_has_room`,
`tests/cluster/test_publishing.py::test_a_key_is_revoked_despite_a_store_node_that_has_no_peers_and_a_disk_that_is_full`.
`revocation_not_saved_after_full_disk` and `revoked_key_returns_after_full_disk` now exit with 0. What is left:
`tests/cluster/test_following_settings.py::test_a_key_stays_revoked_at_a_node_that_restarts_alone_with_its_disk_still_full`.

**Cost.** `publish` takes 15 s if a node's disk stays full. The key is refused from the start of that wait.

**Known issue.** A scheduler whose full disk could not save a revocation, and that restarts while it hears neither the
store nor any peer, takes the revoked key until it hears one, so make room at once on any node that `publish` names.
