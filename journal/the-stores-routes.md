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

The leader's answer may now overtake its entries. So a client leaves a lagging replica only if that has gained nothing in a second, or all would leave a slow link for another.

**The window for catching up is two round trips of the longest link,** since heartbeats no longer wait behind it. **A large server is cut off only once a backlog has added 512 MB to it.**

A throwaway client sent random appends to five real nodes in their six emulated regions, from all five, and sent each again after a timeout. It also wrote a lease through each node. These are single runs, before and after side by side on four busy cores.

| | Before | After |
|---|--:|--:|
| 20 MB/s, with Asia cut off for 30 s. Its replica's lag 20 s after its return, and 70 s after | 37 s; 39 s | 4 s; 2 s |

The first row is mostly the window's gain, and the others are the queue's. The rule for cutting off has only its unit test.

## Designs that we did not build

- **A flow for each subject.** A client's probe would then overtake the entries of the table that it asks about, and the client would believe a stale replica.
- **A flow for large answers.** A batch's closing status could overtake its messages.
- **Compression, or a larger quota.** Facts are compressed, and with one partition to a node the quota is five times the need.
- **More than 5 s of silence before a route ends.** The first silence at full size seems to have lasted 14 s, and a dead peer would be noticed later.

## What stands in the way

- **A node that returns from a dark region deposes every leader,** since NATS has no pre-vote. Leases then took 10 s before these changes, and 13 s after.
- **The queue helps only where the sender is held back.** A link that buffers megabytes, as the emulator's 32 MB do at a tiny rate, still delays everything.
- **A node reads its whole disk as it starts,** five times in all. That took 3.9 s for 1 GB in one stream on this machine, of which 1.3 s was our own two passes. At full size the live log holds 9 to 12 GB after eight minutes, so a roll needs minutes for each node.
  A smaller live log would shorten that, but would leave the archivers less slack. A cold start still waits for the slowest node, since any one may have the last copy of a write.
