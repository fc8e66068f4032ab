# A29: A token beyond the tokenizer ended its reply

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A token of a padded vocabulary gave `internal_error`, where vLLM goes on.

**Cause.** The table of texts was indexed with it.

**Fix.** It has no text, as in vLLM. The test of a token that cannot be spelled relied on this bug, and now plants one.

**Test.** `tests/engine/vllm/test_edges.py::test_a_token_that_the_tokenizer_does_not_have_is_delivered`. The review's
`token_beyond_tokenizer_is_internal_error` now exits with 0.

**Cost.** None known.
