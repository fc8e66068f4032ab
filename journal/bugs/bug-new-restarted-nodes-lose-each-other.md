# New: Two nodes that restarted while the store was away never found each other

**Status:** fixed, but for two new addresses with no other node, where no fix is possible

**Found by:** an independent tester of the core

**How it showed.** With the store down, a scheduler and its pod were killed and started again with `lanternfall node`. The scheduler had no pod until the store was back.

**Cause.** Without `--port`, each start took a new port. Each node dialled the other's old one, and only the store tells a node of another's address.

**Fix.** A node takes the port that it last had, which is in its saved membership, if that is free. A node with neither the store nor a registrar also asks two members
each second for the schedulers, gates and controllers that it cannot reach (`runtime/registry/introductions.py`). Every node now answers that question, and not only schedulers.

**Test.** `tests/cluster/test_without_up.py::test_a_scheduler_and_its_pod_that_both_restart_without_the_store_find_each_other`,
whose case of two new addresses is expected to fail. Each then holds only an address at which nobody listens, and no other node is running, so no message of either can reach the other.
The test after it has a third node, which introduces them.

**Cost.** While the store is away and such a node is down, each asker sends up to eight small messages a second. Pods and gates of `4dbbd817` do not answer them.

**Known issue.** If two nodes both come back at other addresses while the store is away, and no other node has stayed where it was, they do not find each other until it is back, so give nodes addresses that last, such as DNS names with a fixed `--port`.

## The exact conditions of the limit

**Two nodes that both change address while the store is away do not find each other until it is back.** It happens only if no other node has kept its address. Give nodes addresses that last, such as DNS names with a fixed `--port`. *Why:* Neither has any address of the other to try.
