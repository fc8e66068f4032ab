# New: A store node ran on without its keeper

**Status:** partly fixed

**Found by:** an independent tester of the fixes to the store

**How it showed.** After SIGHUP to all of a node's processes, one bit was flipped in its file. As leader, 40 s later, it gave a changed value.

**Cause.** The signal ended only the keeper, and nothing notices that.

**Fix.** The keeper ignores SIGHUP. To end the node with its keeper, by the pipes that its monitor has, has not been tried.

**Test.** `tests/cluster/store/test_keepers_life.py::test_no_node_runs_on_without_its_keeper`, whose case of SIGKILL is expected to fail.

**Cost.** None.

**Known issue.** If a store node's keeper process is killed, the node no longer notices damage to its disk and can serve a damaged value, so restart a node that has a defunct child.
