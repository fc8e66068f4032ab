# Nodes that start on a large fleet file stop the store's writes

**Status:** open

**Found by:** a model that tested the pacing of the store's clients

**How it showed.** Eleven nodes started on a fleet of 60,000 tenants, with three store nodes and links of 1 Gb/s. Writes failed, a route went stale, and leaders were deposed. `e4f938ee` does the same.

**Cause.** By reading, a leader's answers of several megabytes cross the one paced route, and Raft's heartbeats wait behind them.

**Fix.** None has been tried. Every node could read the fleet from its nearest replica, as pods do.

**Test.** None yet.

**Cost.** None.
