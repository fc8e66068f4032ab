# The target, for ten minutes

**The question, written before the machines were started.** [The last run at full size](where-the-time-goes.md#the-third-table) was 61% good for two minutes, and its store lost its majority.
Since then [summaries have flow control](less-gossip.md), [the store's routes queue fairly](the-stores-routes.md), [recorders wait for a slow store](records-under-overload.md), and [a client cannot probe itself to a standstill](what-the-last-runs-refused-and-lost.md).
Each was shown in simulation or on one machine. Only the full size has 60 cells, 540 clients of the store, and links that carry a third of a region's requests.

Is the target held for all for ten minutes, with usage at most 60 s behind and then exact? What happens when a quarter of a region's decode servers are preempted, when a region goes dark under a flood, and when the fleet restarts in turn?

We expect a miss, since [one region](one-region-and-the-racks.md) was 95% good by itself, on hosts that withhold CPU time. No smaller fleet can say how much of the other 34 points has come back, or whether the store now keeps its majority.
This time we start 24 spare machines, time all of them under load, and give up the worst 24 before any node starts. The best 20 carry the store and the links.
