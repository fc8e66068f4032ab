# X14: `up` let in a key that its fleet file no longer listed

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A tenant was published, and later deleted from the file. The file was then as `up` had first seen it,
so the publication was laid over it again. The other way round, any edit of the file, or a `--scale`, revived the keys
that `publish` had removed.

**Cause.** A publication was matched to a fleet by content alone, and held whole or not at all.

**Fix.** It holds only while the file has not been written since, so the same command after a crash still keeps it. It
also lists the keys that publications have removed, and those stay revoked under any later file, until one is published
again.

**Test.** `tests/cluster/test_following_settings.py::test_a_later_fleet_file_replaces_a_publication_but_revives_no_key`,
`tests/cluster/test_up_again.py::test_a_fleet_file_that_is_written_after_a_publication_lets_in_only_its_own_unrevoked_keys`.
`up_revives_key_not_in_its_file` now exits with 0.

**Cost.** Copying the same file into place again, and restarting `up`, drops keys that only a publication had. The
file's time is compared with the store's clock, so the clocks of an `up` on several machines must agree.
