# A pod kept a dead socket for KV events, and the cache of an engine that was gone

**Status:** fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** With a relay that stops forwarding, the pod never connected again. Without a replay port it then
believed in evicted blocks for good. And after a proxy swapped in a fresh engine, the pod still announced the old one's
cache, and kept what it had learned of its flags.

**Cause.** A subscriber sends nothing, so it cannot find out that its connection is dead. And only a failed health check
counted as a restart.

**Fix.** The pod connects again after 10 s with no event. A new start time is a restart too.

The first fix used ZeroMQ's heartbeats. A socket with 1,000 unread batches stops reading, and so misses its own, and
libzmq 4.3.5 then aborts the whole process.

**Test.** `tests/engine/vllm/test_kv_events.py::test_a_socket_that_dies_without_a_word_is_replaced`,
`test_a_backlog_of_events_does_not_kill_the_pod` beside it, and
`tests/engine/vllm/test_one_model.py::test_what_was_learned_of_an_engine_is_forgotten_when_a_proxy_swaps_another_in`.

**Cost.** An idle engine is reconnected to every 10 s. Without a replay port, an event that is published in that instant
makes the pod forget what the engine has cached.
