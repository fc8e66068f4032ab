# New: Behind a proxy, a very slow reader lost the end of its reply

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** Behind the shipped nginx or Envoy, a reader that paused for 320 s got 927 of 2,000 tokens, and was billed for all.

**Cause.** The proxy left the rest in the kernel and closed the socket: nginx after 75 s, and both at once for
`Connection: close`. The kernel gives up such a socket after about 4 minutes.

**Fix.** nginx now keeps it until the client closes. Envoy does not, even with a `delayed_close_timeout` of an hour. The
kernel's limit can be lifted, but not from Envoy's file: with `tcp_orphan_retries = 16`, a plain socket's reader got everything after 620 s.

nginx now keeps it until the client closes. Envoy's HTTP filter does not, even with a `delayed_close_timeout` of an hour. So in our file a TCP proxy owns the client's socket, and reaches that filter through a Unix socket. An internal listener was tried first, and failed both tests of a slow reader.

**Test.** `tests/api/test_envoy.py::test_it_keeps_a_connection_until_its_reply_has_been_read`, and its like in `tests/api/test_nginx.py`. nginx's long limits at first let a caller with no key hold every connection, so only locations that pass a request on have them, which the next two tests there show.

**Cost.** Both keep idle connections for up to two days. Envoy copies each byte once more, and needs two more descriptors for each connection.
