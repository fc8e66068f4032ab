# New: A misnamed replacement ended the rightful store node of that name

**Status:** partly fixed

**Found by:** an independent tester of the fixes to the store

**How it showed.** Of five nodes, one was dead and one frozen. The dead one's replacement was given a running node's name. Both ended, and writes stopped.

**Cause.** Since [an earlier fix](bug-new-two-store-nodes-of-one-name.md) a keeper ended its node for any namesake, even one that only waited.

**Fix.** It ends only for one that is open, and goes on asking one that waits. If both are open, to tell which is the later needs their start
times, which was not tried. The earlier fix stays, since without it both run on as one voter.

**Test.** `tests/cluster/store/test_keepers_life.py::test_an_open_node_ends_for_a_namesake_only_once_that_is_open_too`. The last test there is
expected to fail.

**Cost.** None.

**Known issue.** A replacement store node that is started under the name of a node that is frozen can get in, and that node may then be the one to stop, so check `--name` first, and stop the replacement before you restart the other.
