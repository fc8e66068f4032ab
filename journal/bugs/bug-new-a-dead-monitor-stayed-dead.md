# New: Nothing restarted a store node's monitor

**Status:** fixed

**Found by:** an independent tester of the store, by reading

**How it showed.** With the process that answers `--monitor-port` killed, the node ran on: never ready, and never restarted.

**Cause.** The process that starts the monitor becomes the NATS server, which knows nothing of it.

**Fix.** On Linux the monitor holds pipes whose closing has the kernel end the server. Whatever started the node starts both again.

**Test.** `tests/cluster/store/test_strangers.py::test_a_node_whose_monitor_dies_ends_so_that_it_is_started_again`.

**Cost.** A monitor's death is now a restart of its node, which waits for both of its peers like any other.
