# New: Behind nginx, one dead machine failed a tenth of the shipped client's calls

**Status:** fixed

**Found by:** an independent tester of the clients

**How it showed.** With the packets of one scheduler of two dropped, 19 of 187 calls raised nginx's `504`, with nearly 600 s left. None of the stock SDK's did.

**Cause.** Our client always sends a deadline, so nginx [tries no second scheduler](bug-new-nginx-restarts-a-deadline.md) for it. With one URL, the client handed the `504`
to the SDK, whose three tries could all go to the dead machine.

**Fix.** After a proxy's `502` or `504`, a completion goes round its URLs up to 12 more times, within 15 s. The tries have one call key and one deadline. None of 191 calls now failed.

**Test.** `tests/api/test_slow_links.py::test_the_only_proxy_is_asked_again_for_the_same_call`, and the one after it. The case of
`tests/api/test_nginx.py::test_behind_it_our_client_leaves_a_frozen_scheduler_that_has_not_answered` that is expected to fail had relied on a `504` from that test's own short
timeout, which is now tried again. It has a deadline in its place.

**Cost.** When every scheduler behind a proxy is down, each of the SDK's tries takes about 4 s to fail, or 15 s if their machines are silent, and the proxy gets up to 13 times the requests.
If the SDK's `timeout` or the deadline comes first, that is the error raised.
