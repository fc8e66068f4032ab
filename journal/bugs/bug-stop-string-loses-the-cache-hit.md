# A reply that a stop string ended lost its cache hit

**Status:** partly fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** Its `cached_tokens` was `null`, and its bill had no hit.

**Cause.** vLLM gives the hit only as a reply ends, and the scheduler had ended it first.

**Fix.** If a request has stop strings, a one-token prefill takes the hit first.

**Test.** `tests/engine/vllm/test_true_replies.py::test_a_reply_that_a_stop_string_ends_has_its_cache_hit`.

**Cost.** One more call for such a request, if its prompt is longer than a block.

**What is left.** A reply that moves off a draining pod still has an unknown hit, and usage counts it in `requests_with_unknown_hit`. Any reply may move, so that would take the extra call on every request. An engine without `--enable-prompt-tokens-details` never tells.
