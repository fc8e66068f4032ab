# New: Tests could take each other's ports

**Status:** fixed

**Found by:** CI

**How it showed.** Once, in `test_a_key_stays_revoked_at_a_node_that_restarts_alone_with_its_disk_still_full`, the restarted scheduler neither served nor said why for 90 s. It did not do so in 49 more runs on busy cores.

**Cause.** Its output was not kept, so this is the likeliest cause, and not a proven one. A node [takes the port that it last had](bug-new-restarted-nodes-lose-each-other.md), which nothing held for the 11 s between its stop and its start.
If another test was given that port meanwhile, and had not yet listened on it, both could bind it, and the second to listen exited with `Address already in use`. Staged, that fails the test on the same line with the same error.
The ports of stores, and those under `--base-port`, were not held either.

**Fix.** The rigs in `tests/cluster/bare.py` keep all of those ports bound, as `FreePorts` does for the rest. No test's steps, limits or assertions changed.

**Test.** `tests/cluster/test_without_up.py::test_no_other_test_can_be_given_the_ports_of_what_is_stopped`.

**Cost.** None.
