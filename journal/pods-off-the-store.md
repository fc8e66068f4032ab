# Taking pods off the store

**Problem.** Every node read the whole member table on each new store connection, and began again after a timeout. With 8,900 members, none
of 1,000 readers finished in 40 s on four store cores. Every node also rewrote 2.4 MB on its disk after each change.

**Result.** Pods register with a scheduler, and the table has about 250 records at 8,640 servers. Live, against played members on three cores in all,
a store node's restart was over in at most 4.2 s, and a cold start in 52 s (one run). See [the census](../docs/benchmarks.md#each-nodes-cost-in-a-large-fleet).

## Where pods are listed

Only the last of these was built. The others were judged by arithmetic.

| Option | Why it lost |
|---|---|
| Keep one table, and only keep readers' cursors | A cold start still costs 8,900 whole reads of 0.23 s each |
| Schedulers write their pods' records, under a subject for each cell | Pods could not join while the store is away, and failure detectors would hear of every pod |
| One key for each cell | The same, and 43 KB would be rewritten at each preemption |
| **Each scheduler keeps a roster, which others copy by cursor** | It needs no store. The cost is that operators must ask schedulers |

A roster holds only the pods that have registered with that scheduler, and watchers copy every roster that concerns them. So nobody chooses a
source or fails over. A dead scheduler's roster counts until that scheduler is itself dropped, by when its pods have moved.

## Who lists whom

We first meant a pod to list only its cell, and to look the rest up. But a decode pod meets about nine new pods a second, all over its region.
Look-ups would have cost each scheduler about 200 messages a second, and put a possibly frozen registrar on a request's path. Listing the region
costs a pod 2 MB at 34,560 servers (simulated). So only pods of other regions are looked up.

## Starting

`node` is told only where the store is, so a pod must go there once. Three things make that cheap. They were measured only together.

- It reads its cell's schedulers by name. The whole table would have cost the store about 57 CPU seconds at 8,640, and 900 at 34,560 (computed).
- It reads the published fleet from the nearest replica, and asks the leader only whether there is a newer one. The usual read commits to the
  Raft log, and sends 140 KB from the leader. A pod can now be given a stale fleet by a leader that was deposed seconds ago, as it can by its own saved copy.
- Its visit waits for a random time in proportion to the fleet.

## Checks

In virtual time, 150 seeds of restarts, pauses, cuts, store outages and a lossy network all ended with every list right. Live, six cells of six servers
in two regions took 3,886 requests while a store node was killed, one cell's schedulers were killed, another's were frozen, and then every node was
killed at once. None was wrong, lost or failed, and no limit was exceeded; 244 were refused. Schedulers were healthy 3.5 s after the last kill, and all
pods were in touch with the store after 22 s.

## What went wrong

- The first two runs of the store's study never finished. We blamed the read through the leader, and changed it. But the played controllers also had
  the names of the real ones, and that alone kept the study from ending. So we have no fair figure for the old read.
- Those runs did show a real leak. A store connection that took over 0.2 s to close was cancelled half-way, and kept its socket.
- We had hoped that handshakes alone would fence a pod's name. Two starts within 5 s are ordered by incarnation, which came from the store. A starting
  pod now asks a scheduler for it.
- With only pods running, `publish` must still refuse a change that needs them stopped. So a few pods that find no scheduler list themselves.

## Other exchanges that grew

- **The fleet clock** asked every scheduler, and took a median at each answer: 376 ms every 5 s at 864 schedulers. Each node now asks a dozen of its own.
  A hundred clocks, of which 1, 30 or 50 were 90 s wrong, came to one time within 20 s (simulated). If many are wrong when a fleet is founded, a node can settle
  on its sample's time and then step once.
- **A gate** reported to every pod of its region twice a second. With several cells, their schedulers take turns to pass the report on.
- **Idle connections** are closed by their caller, since a listener's hanging up reads as its death. Traffic in either direction keeps one open, so a scheduler
  still learns at once of the death of a pod that reports to it.
