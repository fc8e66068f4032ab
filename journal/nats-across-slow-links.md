# NATS across slow links

**Problem.** The three store nodes stand in three regions, and their traffic must cross the emulated links, or a
partition would not touch them. NATS expects to find its own way.

**It bypasses a proxy by itself.** Servers tell each other their addresses and dial those. Each now advertises an address
that leads nowhere, so only the routes that we list, through the wires, ever connect. Clients are told of no other server.

**Two servers that dial each other can fail for ever.** The first `up` took 15.5 s. The logs showed two servers
dialling each other each second, and each closing one connection as a duplicate, 85 ms apart, so that both were lost. It
went on for about five seconds and cost an election. Now only one of each pair dials. The other lists a dead address in
its place, so that the list is still as long as the cluster.

| Start of `laptop`, live | Seconds |
|---|---|
| Both dial (one run) | 15.5 |
| One dials, idle 32-core machine | 5.3, 5.8, 5.5, and 9.9 |
| One dials, two cores of a busy machine | 10.9, 10.8, 13.3 |
| 129 processes in six regions, 32 cores | 10.2, 6.8 |

The 9.9 s run waited 4.6 s for its first leader, where another waited 0.5 s. It seems that the first election can come before
a route is up, and the next is 4 s or more later. We found no setting for that. Writing `cluster.json` before the store has a leader would
hide it, but the first thing that a tester does may be to kill a store.

**A wiped node.** We expected to have to keep it out of elections ourselves, and then decided that NATS 2.15 does it: with the only holder of a
confirmed write frozen, a wiped node and a lagging one elected nobody for the 12 s that we waited, and the write was there when the holder
woke. That was wrong, one time in fifty. See [store-admission](store-admission.md).

**Every disk lost.** A lease waits for a higher revision than the last that it saw, so a store that starts again from 1 would
leave no owner, for ever. Streams therefore start at the time in microseconds, and a swap on a key that no longer exists is
tried as a create.

**The client.** We reconnect ourselves. nats-py's own reconnection sends, late, what was buffered while it was away, and we
want a call to fail at once instead. A node that has had to use a far server tries its nearest again every 30 s.
