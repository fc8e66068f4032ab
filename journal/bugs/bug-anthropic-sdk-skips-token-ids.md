# Anthropic's SDK lost the token ids of a stop sequence

**Status:** fixed

**Found by:** the check of clients' records against the promises

**How it showed.** A streamed message with `return_token_ids` had 34 of its 35 ids.

**Cause.** Tokens with no text were sent in a `ping`, which the SDK drops.

**Fix.** Every token goes in an event that the SDK yields: an empty delta of the open block, or before the first block a `message_delta` with no `stop_reason`.

**Test.** `tests/api/test_dialects.py`. `tests/engine/vllm/test_dialects.py`.

**Cost.** None.
