# L16: A store node's port was closed while it read its disk

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** No liveness probe was answered meanwhile, so Kubernetes would kill a large node for ever.

**Cause.** The port was opened only after the disk had been examined.

**Fix.** It is opened first, and the files are read in a thread.

**Test.** `tests/cluster/store/test_turns.py::test_a_node_answers_on_its_port_while_it_reads_its_disk`. `store_port_closed_while_disk_is_read` exits
with 0.

**Cost.** None known.
