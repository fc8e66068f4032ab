# O11: Our Envoy sent a request that waited at admission four times

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The copies filled their tenant's `max_streams`, and half of a burst was refused.

**Cause.** Envoy hedged any stream with no status line after 0.6 s, and could not tell a queue from a frozen scheduler.

**Fix.** It now asks for `102` lines, with `X-Proxy-Takes-Heartbeats`. The first ends its hedging, and none is passed
on. A scheduler that is really silent is still passed over.

**Test.** `tests/api/test_envoy.py::test_a_stream_that_waits_at_admission_is_not_sent_again`. The review's
`shipped_envoy_multiplies_waiting_requests` now exits with 0.

**Cost.** Operators must take the new file. A request is not retried once it has waited a quarter of a second at a
running scheduler.
