# New: Behind a proxy, a very slow reader lost the end of its reply

**Status:** partly fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** Behind the shipped nginx or Envoy, a reader that paused for 320 s got 927 of 2,000 tokens, and was billed for all.

**Cause.** The proxy left the rest in the kernel and closed the socket: nginx after 75 s, and both at once for
`Connection: close`. The kernel gives up such a socket after about 4 minutes.

**Fix.** nginx now keeps it until the client closes. Envoy does not, even with a `delayed_close_timeout` of an hour. The
kernel's limit can be lifted, but not from Envoy's file: with `tcp_orphan_retries = 16`, a plain socket's reader got everything after 620 s.

**Test.** `tests/api/test_nginx.py::test_it_keeps_a_connection_that_was_to_be_closed_until_its_reply_has_been_read`. One case of
`tests/api/test_envoy.py::test_it_keeps_a_connection_until_its_reply_has_been_read` is expected to fail.

A tester of this fix found that the long limits let a caller with no key hold every connection, with bodies that were refused and never
sent. nginx's own refusals keep the short ones: `tests/api/test_nginx.py::test_it_soon_stops_waiting_for_a_body_that_it_has_refused`.
Another found the same with `TRACE`, so now only the locations that pass a request on have the long ones (the test after it).

**Cost.** nginx keeps idle connections for up to two days, unless it needs their room.

**Known issue.** Behind Envoy, a client that sends `Connection: close` and stops reading for over 4 minutes loses the end of a reply that is billed, so keep connections alive, or set `net.ipv4.tcp_orphan_retries = 16` where Envoy runs.
