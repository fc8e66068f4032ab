# New: A store node's monitor turned an orderly stop into a kill

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** SIGTERM to every process of a node with `--monitor-port`, as systemd sends it, ended the node with SIGKILL. Nothing was lost.

**Cause.** The monitor died at once, and since [an earlier fix](bug-new-a-dead-monitor-stayed-dead.md) its death kills the server.

**Fix.** The monitor ignores SIGTERM and SIGHUP, as the watchdog does. The kernel still ends it with the server.

**Test.** `tests/cluster/store/test_strangers.py::test_a_signal_to_all_of_a_nodes_processes_does_not_end_it_through_its_monitor`.

**Cost.** None.
