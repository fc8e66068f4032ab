# Behind Envoy, a scheduler's death failed our client's calls with short deadlines

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** After `kill -9` of one scheduler of two, 11 calls with a deadline of 7 s raised `503` at once.

**Cause.** The client asked a proxy again only after `502` or `504`, and Envoy says `503`. It also took a missing `Retry-After` for 8 s, and so forbade the SDK's own retry.

**Fix.** A `503` that no scheduler wrote, and that has no `Retry-After`, gets up to four more tries in all. With no `Retry-After`, the client reckons with the SDK's real pause.

**What failed.** At first it got the twelve rounds of a `502`. A model that tested that saw one call sent 39 times to a proxy that was shedding load.

**Test.** `tests/api/test_one_call.py::test_a_proxys_own_503_does_not_fail_a_call_with_a_short_deadline`, and the one after it.

**Cost.** A proxy that has no scheduler left is asked five times before its `503` is passed on.
