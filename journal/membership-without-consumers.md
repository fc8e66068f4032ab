# Membership without consumers

**Problem.** Seven hundred nodes must learn of a join in about a second and of a death in about fifteen, and must
not forget each other when the store or a link fails.

**Options.** Only the last was built; the others were ruled out by arithmetic or by how they fail.

| Option | Why not |
|---|---|
| A key with a TTL for each node, watched by all | Every renewal goes to every watcher: 700 × 700 / 2 s is 245,000 messages a second. And TTLs run on while the store is away, so its return expires everyone |
| One leader writes the whole roster to one key | About 40 KB to 700 nodes at each change, much of it across links, and nobody joins during an election |
| Each node watches its neighbours on a ring | A region that dies together is dropped a few nodes at a time |
| **A table written only on join and departure, polled by sequence; unstored heartbeats heard by a few wardens** | |

Polling "what follows sequence n" has no state on the server, so nothing has to be rebuilt after an election,
and a stale replica is only late. Gates and controllers are the wardens, since they carry no requests.

Two rules stop mass expiry. A warden counts silence only while its own writes reach a majority. And a reader does
not believe an expiry for 5 s, nor while that member is still talking to it: otherwise a region that had been cut off
would, on its return, read that its own pods were dead.

**Measured,** live, with 700 stations in 7 processes and three stores in one region, on a shared 32-core machine.
One run each.

| | First try | Kept |
|---|---|---|
| CPU of each store, idle | 28–33% | 14–17% |
| CPU of each node, idle | 0.11% | 0.09% |
| All 700 start together, until all know all | 6.1 s | 5.9 s |
| One join, until all know | 1.75 s | 1.69 s |
| All 700 vanish together, until dropped | 17.3 s | 17.3 s |

The first try made every poll a batch read, with a subscription of its own, and NATS tells every other server of each
subscription. Now a poll is one plain request, and only news is read as a batch.

**Wrong guesses.**
- Rereading the whole table after any failed poll looked safe, but one frozen replica would set every node doing it. The
  table can only have been lost if our own server died, so a new connection is the trigger.
- A node that was dropped while frozen still had its old connections, so on waking it could talk to peers that could not
  answer until it had rejoined through the store. Dropping a member now hangs up on it, and its next handshake lists it.
- We counted the 5 s of doubt from reading an expiry. The partition test passed three times and then failed on two busy cores: after the
  heal the table could be read at once, but had no leader for 8 s, so the first node to rejoin dropped neighbours that had not yet been able to.
  Doubt now runs only from when the reader itself is back in touch.
- That was not enough: one node's rejoining can slip through just before that election. So a node with doubts also asks the
  table's leader at each poll, and starts them afresh if none answers. [The counts](a-suite-for-two-cores.md).

**Left.** The store's idle cost still grows with the number of nodes, though not with requests. Most of it is probably
the polls; a published "something changed" would let them be rarer.
