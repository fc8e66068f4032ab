# Callers with no secret can make a store node grow

**Status:** given up for the port for clients, after the three attempts below. The other ports are fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** NATS 2.15 closes such a connection after 5 s, and refuses an endless line or message at once. But it takes
any number of them. Measured, each costs 16 KB at the client port, 45 KB there with an unfinished TLS handshake, up to
130 KB at the route port, and 1.4 MB at the monitor: 200 connections there added 287 MB.

**Cause.** These listeners are NATS's own.

**Fix.** NATS's monitor now listens on loopback alone. At `--monitor-port` a small process of ours answers `/healthz`, for at most 64 callers of
4 KB each. `up` has no monitor.

Three ways were tried for the other ports, and all are worse than the bug:

- `max_connections` does not cover the route port, and at the client port it counts strangers with our nodes, so a few idle ones shut the nodes out.
- A limit on the server's descriptors holds its memory, but its files share them. At 256, under 900 strangers, it grew by 4 MB, let in none of our nodes, and could not make a stream.
- A relay in front cannot see the secret inside TLS, so it took a connection that NATS had kept for 11 s for one of ours. It allowed 256 younger ones, and the
  oldest from the busiest address made way. Under 6,000 strangers, server and relay held 70 to 78 MB, against 177. But strangers from many addresses left 1 of 5 of our nodes
  connected, where all 5 stay without the relay. And with no stranger at all, 400 nodes that came at once kept pushing each other out: 5,809 connections in 15 s.

The lead is a relay that ends TLS itself and checks the password, in both of NATS's protocols. All of the store's traffic would pass through it.

**Test.** `tests/cluster/store/test_strangers.py`, whose last test is expected to fail. The review has no script for it.

**Cost.** `--monitor-port` starts one more process, and offers none of NATS's other pages, such as `/varz`. `/healthz` takes 0.1 s longer, and ignores a query.

**Later.** The route port is now behind [a relay](../pacing-the-store.md) that wants a key first, and keeps at most 256 callers without one.

**Known issue.** A flood of connections with no secret at a store node's port for clients can make it hold up to 65,536 of them, at 16 to 45 KB each, so open that port only to the cluster's own machines, as `deploy/kubernetes` does.

## The exact conditions of the limit

**Unauthenticated connections can make a store node grow.** It holds up to 65,536 of them, at 16 to 45 KB each. Open its client port only to the cluster's own machines, as `deploy/kubernetes` does. *Why:* NATS allocates for a connection before it asks for a credential.
