# New: Behind a proxy, the shipped client's own tries got its deferred calls refused

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** Through Envoy, 79 of 100 flex calls within their tenant's rate got `rate_limit_exceeded`. One with a
deadline of just 900 s was not deferred at all.

**Cause.** A proxy passes on no `102`, so each call was sent again after 0.6 s, 1.2 s and so on, and each try was
charged. A try also says only what is left of the deadline, which was then under the threshold.

**Fix.** Behind a proxy, a call that may be deferred waits a minute before its second try, and twice as long each time. Every
try of it says `X-May-Defer: 1`.

**Test.** `tests/api/test_one_call.py::test_a_call_that_is_deferred_behind_a_proxy_is_not_sent_again_and_again`, and the one
after it. The tester's 100 calls now all complete.

**Cost.** Such a call takes a minute to leave a frozen scheduler behind a proxy. A client's first waits for a probe.
Ordinary streams that wait at admission are still tried again, and charged for it.
