# X4: Unfinished TLS handshakes filled a node's memory

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** 6,000 handshakes with no certificate added 2 GB at the port for nodes, and over 600 MB at the HTTP
port.

**Cause.** The event loop hides a TLS connection until its handshake is done, so the oldest could not be dropped, and it
keeps buffers of 256 KB for each.

**Fix.** Every port uses one listener, and a small TLS layer of our own over Python's `ssl` (`runtime/inlet.py`). It
keeps 512 handshakes of at most 32 KiB, and the oldest makes way.
Handshakes take turns with the rest of the event loop, 50 ms at most, so a crowd of them no longer stops open streams. A store node that
waits to be let in keeps 64 callers, and describes its replicas only to those who hold the secret. NATS's own ports have only NATS's limits.

**Test.** `tests/api/test_strangers.py::test_unfinished_handshakes_at_the_port_for_nodes_are_few_and_short`.
`stalled_tls_handshakes_fill_memory` now exits with 0: 38 MB.

**Cost.** A server's TLS records now pass through Python, which was not timed. More than 512 honest handshakes at once
at one port displace each other.
