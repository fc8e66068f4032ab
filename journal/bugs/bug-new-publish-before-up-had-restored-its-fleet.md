# New: Under `up`, a `publish` soon after the store lost its disks revoked nothing

**Status:** fixed

**Found by:** an independent tester

**How it showed.** Five seconds after a store of one was wiped, `publish --state` of a file without a key reached 0 of 3 nodes and exited with 1. The key worked until the command was run again.

**Cause.** `up` puts its fleet back within 30 s. Until then `publish` took the cluster for one that `up` does not run, and wrote settings that its nodes ignore.

**Fix.** With `--state`, it waits for that fleet.

**Test.** `tests/cluster/test_publishing.py::test_a_publication_waits_until_up_has_put_its_fleet_back_in_a_store_that_lost_it`.

**Cost.** Such a publication takes up to 30 s longer.
