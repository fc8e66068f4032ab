# The socket port

**Problem.** Every token and offer passes through it, and it must keep the link-share promise, which the simulator keeps
without ever opening a connection.

**Cost,** live, in µs of CPU for a small message, sender and receiver together, three runs on a busy machine:

| | One at a time | 64 to a turn of the loop |
|---|---|---|
| Plain | 10.1, 7.4, 7.2 | 1.3, 1.4, 1.3 |
| TLS | 11.5, 11.8, 11.7 | 1.5, 1.5, 1.4 |

Both ends were in one process, so these leave out waking another. The write is the cost, so writes are coalesced and nothing else
was tuned.

**Connections carry messages one way.** It doubles the sockets, but two nodes that dial at once have nothing to settle. NATS showed
what that race does on a slow link ([nats-across-slow-links](nats-across-slow-links.md)).

**A dial saves up a burst.** We first paced messages and then queued them behind the handshake. All that waited would enter the link at one
instant, up to 5 s of a sender's allowance. This was found by reading, not by a meter. Ordinary messages now wait before the pacer.
Cache cannot wait, since its slice lapses in 0.2 s and a dial can take longer; dropping it would fail the first transfer between every two
pods. So a pod connects as a transfer opens, and asks for no slice until it has (`Port.ready_for_bulk`).

**A handshake that times out is not `on_peer_down`.** The node that was frozen may be this one, and on waking it would give up on
every peer.

**Timers have their own heap.** The loop's round to a millisecond and can fire early, and a core woken before its deadline does nothing, or spins.

**Under faults,** live: `laptop` at 183 requests/s of `peak` for 70 s, with a SIGKILL, a pause of 1–12 s or a partition of 2–8 s every 2 s, on
processes of every role.

| Seed | Offered | Completed | Refused | Good | Wrong, lost, errors, over a limit |
|---|---|---|---|---|---|
| 1 | 12,787 | 12,722 | 65 | 10,090 | 0 |
| 2 | 12,787 | 12,675 | 112 | 11,261 | 0 |
| 3, with TLS, on an overloaded machine | 12,787 | 12,568 | 219 | 9,858 | 0 |
| 4, after the last fixes, on a busy machine | 12,787 | 12,228 | 559 | 9,507 | 0 |
