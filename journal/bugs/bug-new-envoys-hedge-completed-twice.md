# New: The shipped Envoy's hedge completed one short stream twice

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** One scheduler's packets were dropped for a second, and 20 calls made 30 completed replies.

**Cause.** A short reply was complete before the kernel had retransmitted, which is how a scheduler learns that it is
unheard. Envoy saw no status line, and tried another.

**Fix.** For its first half second, a new stream from a proxy that takes heartbeats is not completed until all that
it has sent is acknowledged. The loser is then cancelled, as was promised.

**Test.** `tests/api/test_envoy.py::test_a_short_stream_that_it_may_hedge_does_not_complete_before_its_start_is_acknowledged`.

**Cost.** Behind Envoy, the ending of such a short stream waits for an acknowledgement, which a kernel may delay by 40 ms.
Two tries whose status lines reach Envoy within moments of each other can still both complete.
