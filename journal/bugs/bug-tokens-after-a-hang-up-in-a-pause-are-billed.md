# Tokens were billed to a client that had hung up during a pause

**Status:** fixed

**Found by:** the campaign through the API.

**How it showed.** A client received 7 tokens, hung up while its scheduler was paused, and was billed for 39.

**Cause.** On waking, the scheduler read its pods' backlog before the closed socket.

**Fix.** After 0.25 s without a turn, it asks the kernel which clients have gone before it delivers anything. Nothing counts
as written once a connection is closing.

**Test.** `test_tokens_that_waited_while_their_client_hung_up_are_not_billed` in `tests/api/test_pauses.py`.

**Cost.** One system call for each open stream, after each such pause.
