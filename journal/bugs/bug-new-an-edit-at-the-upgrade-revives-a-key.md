# New: An edit of the fleet file at the upgrade revived a key that 0.2.0 had revoked

**Status:** fixed since, by [one source of settings](../one-source-of-settings.md)

**Found by:** an independent tester of the operator's tools

**How it showed.** Under `up`, 0.2.0 published a fleet without a key. `up`'s own file, which still had it, was then edited, and this release took the key.

**Cause.** 0.2.0 recorded only the keys that it kept, and a digest of the file. Once the file differs, a key that it
revoked looks just like one that the edit added.

**Fix.** None is safe: to refuse both would lock out every tenant that was added to the file since 0.2.0's last publication.

**Test.** `tests/cluster/test_following_settings.py::test_a_key_that_0_2_0_revoked_stays_so_though_the_fleet_file_has_been_edited` is expected to fail.

**Cost.** None.

**Known issue.** Under `up`, a key that 0.2.0's `publish` revoked works again if `up`'s fleet file still lists it and is edited before this release has published, so take such keys out of that file when you upgrade.
