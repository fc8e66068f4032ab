# Nodes that start on a large fleet file stop the store's writes

**Status:** open

**Found by:** a model that tested the pacing of the store's clients

**How it showed.** Eleven nodes started on a fleet of 60,000 tenants, with three store nodes and links of 1 Gb/s. Writes failed, a route went stale, and leaders were deposed. `e4f938ee` does the same.

**Cause.** By reading, a leader's answers of several megabytes cross the one paced route, and Raft's heartbeats wait behind them.

**Fix.** None has been tried. Every node could read the fleet from a replica, as pods do. That alone would not be enough, since
[NATS gives such a read to a random replica](../settling-from-afar.md), so two of three answers would still cross a route.

**Test.** The last in `tests/cluster/store/test_far_clients.py` is expected to fail. It shows that the leader sends the fleet, and not the outage itself.

**Cost.** None.
