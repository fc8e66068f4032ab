# X12: Settings that a full disk refused were never saved

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Long after there was room, a restart with the store away brought a revoked key back. So did a restart
with the disk still full, or with the copy damaged.

**Cause.** The copy was written once, as the settings were taken up, and nothing on the disk showed that it was old.

**Fix.** A task of its own saves whatever is in force, and tries until the disk takes it. `publish` waits for that, and
names the nodes that have not saved. Before each save the node renames an empty file after the serial, which needs no
space. The file is made at the first start, since a disk may have no inode for it later. A scheduler that starts with older settings than that name opens no port until the store or a peer has given it
some that are as new. A disk that refuses even a rename, like one that is rolled back, is that of a node which missed the
publication: nothing on it can tell.

**Test.** `tests/cluster/test_following_settings.py::test_settings_that_a_disk_refused_are_saved_once_it_has_room`,
`tests/cluster/test_following_settings.py::test_a_node_whose_disk_lacks_a_revocation_waits_after_a_restart_until_it_hears_it`,
`tests/cluster/test_following_settings.py::test_a_disk_that_can_make_no_new_file_still_shows_that_it_missed_the_first_publication`,
`tests/cluster/test_publishing.py::test_a_key_stays_revoked_at_a_node_that_restarts_alone_with_its_disk_still_full`,
`tests/cluster/test_publishing.py::test_a_key_is_revoked_despite_a_store_node_that_has_no_peers_and_a_disk_that_is_full`.
`revocation_not_saved_after_full_disk` and `revoked_key_returns_after_full_disk` now exit with 0. The restart was also tried on a tmpfs
and an ext4 that were really full.

**Cost.** `publish` takes 15 s if a node's disk stays full. The key is refused from the start of that wait. A scheduler
that could not save serves nobody after a restart until it hears the settings. If every copy of them is lost, an operator
must publish again, or delete the file that its log names.
