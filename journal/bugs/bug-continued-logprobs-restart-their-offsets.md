# A continued completion's offsets started again at 0

**Status:** fixed

**Found by:** a model that tested the adoption of the product, on vLLM

**How it showed.** After a failover, `logprobs.text_offset` went back to 0 in mid-reply.

**Cause.** The plugin replayed each delivered token with an empty text, and vLLM adds up those texts' lengths.

**Fix.** Delivered tokens go through vLLM's own processor of logprobs, which also spells a character that spans tokens as it did the first time.

**Test.** `tests/real/test_every_cut.py::test_a_client_sees_the_same_reply_at_whichever_token_it_is_cut`.

**Cost.** One decode of each delivered token, for a request with logprobs.
