# Pacing the store

**Problem.** NATS's routes passed none of our pacers. A window held the copying of whole streams to the store's quota, but only if
the node was given its fleet. It did not cover the replay of Raft logs or ordinary replication, and two nodes in one region each
took the whole quota. The archive's copying between nodes now uses the routes too. Separately, any number of callers with no secret
could make the server hold 130 KB each at the route port.

| Option | Why not |
|---|---|
| Smaller windows | NATS has no setting for Raft logs, and refuses to reload the one that it has |
| `tc` or `SO_MAX_PACING_RATE` | The first needs root. The second needs the server's sockets |
| One relay, at the node that dials | A route carries both directions. The other node's bytes would have entered the link before they were held back |
| **A relay beside each node** | |

The relay had been [rejected before](bugs/bug-a5-store-catch-up-exceeds-a-share.md), since heartbeats would queue behind the copying.
The window stays for that reason: it keeps the queue to about a round trip. Each peer has its own queue, so only the node that is
copying hears late heartbeats.

TLS for routes moved into the relay. NATS checks a certificate against the address that it dials, which is now loopback, and its
only alternative is not to check at all.

A node that was started by hand does not know its region. It takes the narrowest link's quota, divided among the most pairs of nodes
that could share a link, and follows each publication. On a fleet with one narrow link, that slows all its copying.

## Measured

Live, on loopback, on four cores of a busy machine. Three runs of each, alternately.

| | Direct | Through two relays |
|---|---|---|
| Round trip of 200 bytes, median | 17 to 37 µs | 157 to 370 µs |
| One relay's CPU for each small message | | 42 to 87 µs |
| One relay's CPU for each MB | | 2.6 to 2.8 ms |
| One relay's memory | | 21 MB |

So a core relays about 370 MB/s, against a quota of about 17 MB/s on the large fleets' links. A wiped node copied 60 MB over links of
0.15 Gb/s, and the meters counted no second over the share. Under 900 silent callers the relay kept 256, and grew by 1 MB.

## What is left

**The port for clients.** NATS takes up to 65,536 callers there before it has seen a password, and cannot drop the oldest. Any lower
limit makes it that much cheaper to shut our own nodes out. The routes' cure, a key before the first byte, would shut out every
ordinary NATS client. So only a relay that ends TLS and reads the password can close this, and every read and write of every node
would pass through its one thread, at the cost above and more for TLS. We judged that worse than a firewall rule, and did not build it.

**Membership and settings** leave by that port for clients in other regions, so they were not paced either, [until later](bugs/bug-a23-unpaced-store-traffic.md).

## Records that are read from another region

A region with no store node, or whose node is down, reads its look-ups, views and totals over a link. One look-up may read a page of a thousand requests, so tenants could cause any amount of it.

| Option | Why, or why not |
|---|---|
| Each reader paces itself | A fixed part for each of 40 schedulers is under 300 KB/s on the large fleets, and an answer of 1 MiB has crossed before it can be charged |
| Ask a scheduler beside the store to read and filter | The least traffic. But it needs a message for each kind of read, and fails when that scheduler does |
| All of a far client's traffic through the relay | Leases and membership would wait behind pages. A connection that then missed its pings would read the whole membership again |
| **A second connection, for records, through the relay** | Chosen. It exists only while the node's store node is in another region |

It needs no new quota. The store's quota on a link is idle exactly when clients at its far end must cross it: there is no peer there, or the peer is down. So they share that peer's pace.

A store that was started by hand may have its route port closed to other nodes, and we would not break their records, so at first only `up`'s nodes used it.
