# A7: Requests hung on connections that their engine had forgotten

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** An engine's machine was away for 3 s, and every request waited until its deadline.

**Cause.** A machine that vanishes closes no connections, and ours had no timeout and no keep-alive.

**Fix.** Connections have TCP keep-alives. A proxy answers those, so there is also a rule: once an engine that was away
is back, each older request that stays silent for 2 s, or for as long as the engine was away, is failed and tried again.
That test once failed on busy cores. A request's first tokens wait while its engine is in doubt, and were then taken for a
sign of life, so it hung. Such a request is now looked at once more, 2 s later.

**Test.**
`tests/engine/vllm/test_vanished_engines.py::test_a_request_on_a_connection_that_its_engine_has_forgotten_is_made_again`,
and the one after it.
The review's `vanished_engine_hangs_its_streams` now exits with 0.

**Cost.** An unstreamed passthrough reply is always silent, so a long one starts afresh after its engine has failed a
health check, unless [it seems still to be at work](bug-new-a-pause-restarted-whole-replies.md).
