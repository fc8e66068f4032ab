# Tokens that came just as a connection closed were billed

**Found by** seed 6471008 of the API campaign: 17 tokens were billed, and 16 were written.

**Cause.** A transport begins to close one turn of the event loop before it tells its protocol. The native writer could be given a frame in between.
The transport dropped the event, but the stream's position had moved past it. Events that go through Python already checked for this.

**Fix.** The native writer holds the transport in place of its `write` method, and leaves a row unwritten if that is closing. The stream then ends as a hang-up.

**Test.** `test_tokens_for_a_connection_that_is_closing_do_not_count_as_sent` in `tests/native/test_events.py`.
