# Nodes that start on a large fleet file stop the store's writes

**Status:** fixed

**Found by:** a model that tested the pacing of the store's clients

**How it showed.** Eleven nodes started on a fleet of 60,000 tenants, with three store nodes and links of 1 Gb/s. Writes failed, a route went stale, and leaders were deposed. `e4f938ee` does the same.

**Cause.** By reading, a leader's answers of several megabytes cross the one paced route, and Raft's heartbeats wait behind them.

**Fix.** Every node reads the fleet from a replica, as pods did, and [such a read now stays on the reader's own store node](../the-stores-majority.md). A route that is only slow no longer ends.

**Test.** The last in `tests/cluster/store/test_far_clients.py`, and `tests/cluster/store/test_overload.py`. [The start on 60,000 tenants](../the-stores-majority.md#what-a-second-tester-found) was repeated by hand.

**Cost.** One more call to the leader as a node starts.
