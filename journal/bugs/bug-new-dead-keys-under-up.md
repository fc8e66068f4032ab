# New: Under `up`, dead keys worked again

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** A key that 0.2.0's `publish` had removed was let in again after an upgrade, a publication and an edit of the fleet file. A published key
that another fleet had dropped came back with the first file, which never listed it. And a `chmod` of that file dropped all published tenants.

**Cause.** `publish` listed as revoked only the keys that were in force, and 0.2.0 listed none. Nothing recorded that a publication had been replaced.
A file counted as written whenever its `ctime` changed.

**Fix.** `publish` also revokes the file's keys that it leaves out. `up` notes each change of fleet or file in `started.json`, and publications from before
that no longer count. A file with the same inode and `mtime` as at the last start has not been written.

**Test.** `tests/cluster/test_up_again.py::test_a_publication_stays_replaced_when_its_fleet_comes_back_but_outlasts_a_chmod`, and the one after it.

**Cost.** One more file in the state directory.
