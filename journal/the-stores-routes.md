# What waits on the store's routes

**The problem.** [On the racks](one-region-and-the-racks.md#480-racks-at-25000-requestss), round trips between store nodes took 2 to 17 s. [At full size](where-the-time-goes.md#the-third-table) the store lost its majority for the third time.

## Which bytes cross a link

A request leaves about 900 bytes in the log, already compressed. They cross once from the writer's store node to the partition's leader, and once from the leader to each of four peers. Reads cross no link.
So at 22,000 requests/s a route carries 5 MB/s for each partition that its sender leads, and up to 2 more of forwarded appends. Its quota is 38 MB/s, and was 22 on the racks.

## What the logs showed

**A leader commits with its two quickest peers, so nothing slows what it queues for the others.** NATS kept up to 100 MB for one route, in order. Behind that waited votes, acknowledgements, leases, and the answers to that peer's clients.
Those clients gave up after 2 s and sent their appends again, although each had been stored. Every copy then joined the same queue.

- **On the racks,** one node led two partitions throughout, and served the region that has no store node too. Only a fleet of 1,000 pods spread its leaders.
- **At full size, no quota was full until six minutes after the first trouble.** The links' machines were up to 80% busy, mostly with summaries, and the hosts of five withheld about half of their time or more. The first route to fall silent crossed one of those. Another carried 10 MB/s.
- **Catching up could not succeed.** Its window was a round trip of the *shortest* link, 0.7 MB for all streams and peers. That is 4 MB/s to Asia, and less than one partition. Its messages also waited in the queue, until NATS gave up and replayed a snapshot.
  Two nodes then restarted themselves, and were away for 140 and 227 s.
- **Nodes cut themselves off,** two of them at once. A server of over 1.5 GB did so for 200 unwritten entries, which is a burst of under a second at this rate.

## The changes

**The pacer queues a route's messages fairly.** It reads all that NATS sends at once. Each of the records' streams is a flow, and so is catching up. Everything else is one flow, in order.
Only the sender changes, so it works beside the release before. A flow that holds 64 MB loses messages, which Raft must already bear whenever a route breaks.

**Our mistake:** we took all that crosses a route for NATS's. The files of a merge go that way too, and the audit found a store that could not merge. A connection is now queued fairly only if it begins as a server's does.

The leader's answer may now overtake its entries. So a client leaves a lagging replica only if that has gained nothing in a second, or all would leave a slow link for another.

**The window for catching up is two round trips of the longest link,** since heartbeats no longer wait behind it. It is at most half of a flow: a larger one lost its own messages. **A large server is cut off only once a backlog has added 512 MB to it.**

A throwaway client sent random appends to five real nodes in their six emulated regions, from all five, and sent each again after a timeout. It also wrote a lease through each node. These are single runs, before and after side by side on four busy cores.

| | Before | After |
|---|--:|--:|
| 20 MB/s, with Asia cut off for 30 s. Its replica's lag 20 s after its return, and 70 s after | 37 s; 39 s | 4 s; 2 s |
| 8 MB/s with two partitions on one node, whose routes to two peers have a tenth too little quota. Appends confirmed, of 570 a second | 110 to 310 | 554 to 577 |
| The same: the slowest lease | None in the last 60 s at one node | 1.5 s |
| 5 MB/s, with two links frozen for 7 s in every 20. New leaders in 80 s; the slowest lease | 16; over 10 s | 18; 13.5 s |

The first row is mostly the window's gain, and the next two are the queue's. They repeat the racks' collapse: a tenth too little quota cost up to four fifths of the appends. Frozen links still cost elections. The rule for cutting off has only its unit test.

## Designs that we did not build

- **A flow for each subject.** A client's probe would then overtake the entries of the table that it asks about, and the client would believe a stale replica.
- **A flow for large answers.** A batch's closing status could overtake its messages.
- **Compression, or a larger quota.** Facts are compressed, and with one partition to a node the quota is five times the need.
- **More than 5 s of silence before a route ends.** With 15 s, the frozen links cost 13 leaders in place of 18, and a dead peer would be noticed later.

## What stands in the way

- **A node that returns from a dark region deposes every leader,** since NATS has no pre-vote. Leases then took 10 s before these changes, and 13 s after.
- **The queue helps only where the sender is held back.** A link that buffers megabytes, as the emulator's 32 MB do at a tiny rate, still delays everything.
- **A follower that has lost messages needs a route with twice its load,** since it discards new entries while NATS sends it the old. With flows cut to 8 MB and a route 60% full, it fell further behind. The target's routes are a fifth full.
- **A node reads its whole disk as it starts,** five times in all. That took 3.9 s for 1 GB in one stream on this machine, of which 1.3 s was our own two passes. At full size the live log held 9 to 12 GB after eight minutes, which would take minutes for each node of a roll.
  So it now has 8 GiB at most, in place of 16, which also fits a disk of 32 GiB with its archive. That leaves the archivers 90 s of slack. A cold start still waits for the slowest node, since any one may have the last copy of a write.

## The cold start and the roll

In [one region's run](one-region-and-the-racks.md#one-region-of-1440-servers) we had only inferred that the start waited for one node. So we killed every node of 24 servers under load, froze one store node for 70 s as it began to read its disk, and ordered a rolling restart meanwhile.
No node was admitted until 4 s after the thaw. That run's 4 GB, on a host that withheld 60%, would explain its 135 s.

The drill's roll had looked only at the node that it had just restarted, and `roll` only at writes, which a node that lags still gets confirmed. Now both first ask every other node whether its copy of the record log is current.
In this run the roll began once all five were in, and took 40 s. Usage was 6 s behind within 20 s of the thaw. We did not reproduce the further 200 s for which it had stood still.

## What a second tester found

These are single runs of real processes, on six cores of a busy machine. No confirmed write was lost. Three faults are fixed.

- **A partition was handed to a node that was catching up.** The rule that spreads leaders looked only at when a node was last heard, and a new leader gives 0 s for one that it has never heard.
  That node loses the election, so the partition had no leader for 5 to 9 s. With one node behind a narrow link, the rule asked six times in 95 s. It now passes over a node that lacks 200 entries of any partition, and in the same run it asked for no move.
- **On Python 3.14, each late failure of a call by the records logged an error.** A drill of 330 s had 5,372 tracebacks from `asyncio.shield`. The test for it can fail only on that Python.
- **A flush that failed stopped all other archiving,** until one succeeded. [The records' study](../lab/lanternfall_lab/studies/settling_afar.py) found that, when a slow store's live log filled.

| What we tried | Result |
|---|---|
| A store of 0.3.1 with a limit of 16 GiB, and 286 MiB in a partition that the new release would limit to 32. We opened it, wiped one node, and went back | Every node had all 1,240 entries, and the limit stayed. We did not write 8 GiB |
| 3 to 7 MB/s of appends, with one route of 1 to 1.7 MB/s, while nodes were killed, frozen and cut off. Three runs, two with TLS and one with five nodes | Each node had all 29,020 confirmed entries. One replica fell 180 MB behind, which is more than a flow holds |
| A drill of 24 servers, 16 schedulers and five store nodes, with the thresholds for a large fleet lowered to fit: a dark region, a store node's restart and a roll | Usage was exact for 6,022 requests, and at most 28 s behind |
| That drill at a third more load, before the first two fixes, while other work starved the disk and the cores | Exact for 7,879 requests, but 228 s behind. Two nodes took over three minutes to return, and a partition was offered to one of them four times. We cannot separate those causes |
| That fleet with 24 of its 30 links at 1 Mb/s for 90 s, while store nodes, gates, controllers and schedulers were killed and frozen | Exact for 4,269 requests. Usage was up to 98 s behind, and 11 s at the end |

**With one of three nodes far behind, the restart of another stops all writes** until the first has caught up. That took about 100 s behind a route with a quarter of the room that it needed. `roll` now asks first, but a crash does not.
