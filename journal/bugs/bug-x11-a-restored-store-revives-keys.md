# X11: After the store was restored, a revoked key worked, and no other could be revoked

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A restarted scheduler went back to the backup's keys, and running ones ignored every later
publication.

**Cause.** A node replaced its saved fleet with whatever the store had, and asked only for revisions above the last that
it saw. `publish` took a node's higher serial for its own.

**Fix.** A node keeps the saved fleet if that is newer. It reads the settings whole on each new connection, and every
minute or two. A scheduler that finds older ones in the store writes its own back, for nodes that start on an empty
disk. `publish` asks the nodes for their serials before it picks one, counts only those that have exactly that one, and
exits with 1 if it was overtaken. Saved copies now have a checksum, since one with a damaged serial would spread. It
is keyed by the secret: a state directory that a trial cluster had used later gave that one's keys to the whole of
another. A copy that 0.2.0 saved has none, and is still trusted. The serial is never behind the store's clock.

**Test.**
`tests/cluster/test_following_settings.py::test_a_publication_is_taken_up_after_the_store_has_gone_back_to_lower_revisions`,
`tests/cluster/test_following_settings.py::test_a_store_that_has_lost_a_revocation_is_given_it_again`,
`tests/cluster/test_following_settings.py::test_a_node_keeps_its_copy_of_the_fleet_if_the_store_has_an_older_one`,
`tests/cluster/test_publishing.py::test_a_publisher_whose_clock_is_behind_revokes_a_key_after_the_store_is_restored`,
`tests/cluster/test_following_settings.py::test_settings_that_a_disk_kept_from_another_cluster_are_neither_used_nor_passed_on`.
`restored_store_cannot_revoke` and `restored_store_ignores_publish` now exit with 0.

**Cost.** `publish` takes 2 s longer if a listed node is frozen. Restoring the store no longer undoes a publication of
tenants.
