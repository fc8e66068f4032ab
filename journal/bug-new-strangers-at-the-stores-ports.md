# Callers with no secret can make a store node grow

**Status:** open

**Found by:** the project's developers; how is not recorded

**How it showed.** NATS 2.15 closes such a connection after 5 s, and refuses an endless line or message at once. But it takes
any number of them. Measured, each costs 16 KB at the client port, 45 KB there with an unfinished TLS handshake, up to
130 KB at the route port, and 1.4 MB at the monitor: 200 connections there added 287 MB.

**Cause.** These listeners are NATS's own.

**Fix.** `max_connections` was tried. It does not cover the route port or the monitor, and at the client port it counts
strangers with our nodes, so a few idle ones shut the nodes out, which is worse. The best lead is a listener of ours in
front of the three. It would need to know the secret's place in NATS's protocol, inside TLS too, and all of the store's
traffic would pass through Python. The shipped NetworkPolicy opens the monitor to nobody, and the others only to the
cluster. `up` has no monitor.

**Test.** `tests/cluster/store/test_strangers.py::test_strangers_cannot_make_a_store_node_grow_with_their_number` is
expected to fail. The review has no script for it.

**Cost.** None known.

**Known issue.** A flood of connections with no secret can fill a store node's memory, so open its ports only to the
cluster's own machines, as `deploy/kubernetes` does.
