# New: A resume after a failover reported the later attempt's cache hit

**Status:** fixed

**Found by:** the live audit

**How it showed.** In a live audit, a reply that had failed over completed with a hit of 128 tokens, as its record said. Fetched again from
a later event, it had a hit of 256.

**Cause.** A resume that attached to a running attempt took that pod's figure over the one in its event id. That is right only before the first
token. Afterwards the pod may be running a later attempt, which can hit what the request itself computed.

**Fix.** A resume that has had a token keeps the hit in its event id, if there is one.

**Test.** `tests/api/test_cache_hits.py::test_but_not_once_it_has_had_a_token_since_that_pod_may_be_running_a_later_attempt`. The review has
no script for it. The audit now compares the hits of every connection.

**Cost.** None known.
