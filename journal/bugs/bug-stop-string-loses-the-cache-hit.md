# A reply that a stop string ended lost its cache hit

**Status:** fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** Its `cached_tokens` was `null`, and its bill had no hit.

**Cause.** vLLM gives the hit only as a reply ends, and the scheduler had ended it first.

**Fix.** If a request has stop strings, a one-token prefill takes the hit first.

**Test.** `tests/engine/vllm/test_true_replies.py::test_a_reply_that_a_stop_string_ends_has_its_cache_hit`.

**Cost.** One more call for such a request, if its prompt is longer than a block.

**Later.** A reply that moved, or whose client hung up, lost its hit in the same way. Now the hit is taken first whenever the pod's index expects one, and it leaves with the first token. That costs each warm request one more call, and one step before its first token. A prompt that was sent in chunks needs none, since a hit ends at the first miss. A first version made the call there too, and a model with Mamba layers then computed up to 2,000 tokens twice. `tests/engine/vllm/test_moves.py` shows the fix.

**Given up then,** and [partly fixed later](bug-default-flags-credit-no-cache-hit.md). An engine without `--enable-prompt-tokens-details` never tells a request's hit. Its metrics count hits only for all requests together, and the pod's index is a belief, so a bill that credited it would be a guess. Usage counts such requests in `requests_with_unknown_hit`.

## The exact conditions of the limit

**An engine that lacks `--enable-prompt-tokens-details` has its replies billed without their cache hits.** Start it with that flag. The plugin makes up for it only in some streams. Usage counts them in `prompt_tokens_with_unknown_hit`, as it does a reply that was cut off where its pod expected no hit. *Why:* Only the engine knows its hits.
