# New: A store node ran on without its keeper

**Status:** fixed

**Found by:** an independent tester of the fixes to the store

**How it showed.** After SIGHUP to all of a node's processes, one bit was flipped in its file. As leader, 40 s later, it gave a changed value.

**Cause.** The signal ended only the keeper, and nothing noticed that.

**Fix.** The keeper holds pipes like the monitor's, so on Linux the kernel ends the server as soon as the keeper dies. It ignores SIGHUP and SIGTERM, or a
signal to all of a node's processes would turn an orderly stop into a kill.

**Test.** `tests/cluster/store/test_keepers_life.py::test_no_node_runs_on_without_its_keeper`, and the test after it.

**Cost.** A keeper that is killed, for want of memory say, costs a restart of its node.
