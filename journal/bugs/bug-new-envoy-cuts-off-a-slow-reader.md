# New: The shipped Envoy cut off a slow reader

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** A client sent `Connection: close`, and paused for 4 s. It got 0.8 MB of a reply of 1.8 MB, which was on
record as completed, and billed.

**Cause.** Envoy takes up to 4 MB from the scheduler at once. On a connection that is to be closed, it drops what it
still holds after 1 s with no write.

**Fix.** `delayed_close_timeout: 0s`, with which it closes only once everything is written.

**Test.**
`tests/api/test_envoy.py::test_a_slow_reader_that_asked_for_its_connection_to_be_closed_gets_its_whole_reply`.

**Cost.** A client that never reads keeps that buffer for as long as its connection. One that is refused while it is
still uploading may see a reset in place of the refusal.
