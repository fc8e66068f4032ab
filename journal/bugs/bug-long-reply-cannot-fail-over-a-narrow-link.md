# A long reply could not fail over a narrow link

**Status:** fixed

**Found by:** a model that tested the core against the promises

**How it showed.** After 105,000 tokens of reply, a stream whose pod died got no token across a link of 1 Gb/s.

**Cause.** An offer carries the reply twice, and was split only by its context's length.

**Fix.** Both copies count.

**Test.** `tests/protocol/test_pieces.py`.

**Cost.** None.
