# W14: A stream that the application had closed was resumed

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** `stream.close()` or `client.close()` at token 20, and 200 tokens were billed.

**Cause.** The reader took its failed read for a broken connection.

**Fix.** Closing a stream or its client is remembered. The reader then raises, as the stock SDK's does, and nothing is
sent or ejected.

**Test.** `tests/api/test_one_call.py::test_a_stream_that_the_application_closes_is_not_resumed`, and
`test_nor_is_one_that_a_blocking_application_closes`. The review's `closed_stream_is_resumed` now exits with 0.

**Cost.** None known.
