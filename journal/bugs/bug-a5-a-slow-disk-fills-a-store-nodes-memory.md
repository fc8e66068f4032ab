# A5: A store node could pass the chart's memory limit

**Status:** fixed

**Found by:** a model that read the benchmarks

**How it showed.** A store node reached 5,887 MB in a drill, and the chart allows 4 GiB. Nothing tied the two together.

**Cause.** We tried four loads on one machine, and give the server's largest resident size. Its helpers took up to 660 MB more, counting shared pages.

| Load | MB |
|---|--:|
| 5 GB written to a lone node | 79 |
| Reads scattered over all of that | 453 |
| Writes to three nodes at twice the links' quota | 874 |
| 30 MB/s for two minutes, with each sync of one follower delayed by 3 s | 3,241, and rising by all that was written |

A leader waits only for a majority, and NATS queues a follower's unwritten entries without limit. The drill's hosts withheld much of some machines' time, which
fits, but its node was not traced.

**Fix.** Once a server passes 1.5 GiB with many unwritten entries, its pacer cuts it off until it has written them (`cluster/store/backlog.py`). Under the last load it
then stayed at 1,570 MB, and was seen at 2,430 MB as it caught up. Go's soft memory limit would not help, since the queue is live.

**Test.** `tests/cluster/store/test_slow_followers.py`.

**Cost.** Such a node answers no client and casts no vote until its backlog is written.
