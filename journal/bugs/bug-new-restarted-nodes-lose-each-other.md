# New: Two nodes that restarted while the store was away never found each other

**Status:** fixed for a new port, given up for two new addresses with no other node, and open where a third node could introduce them

**Found by:** an independent tester of the core

**How it showed.** With the store down, a scheduler and its pod were killed and started again with `lanternfall node`. The scheduler had no pod until the store was back.

**Cause.** Without `--port`, each start took a new port. Each node dialled the other's old one, and only the store tells a node of another's address.

**Fix.** A node takes the port that it last had, which is in its saved membership, if that is free.

**Test.** `tests/cluster/test_without_up.py::test_a_scheduler_and_its_pod_that_both_restart_without_the_store_find_each_other`,
whose case of two new addresses is expected to fail. Each then holds only an address at which nobody listens, and no other node is running, so no message of either can reach the other.
Where a third node has kept its address and both have dialled it, that could introduce them. It does not: nodes pass on no addresses.

**Cost.** None.

**Known issue.** If two nodes both come back at other addresses while the store is away, they do not find each other until it is back, so give nodes addresses that last, such as DNS names with a fixed `--port`.
