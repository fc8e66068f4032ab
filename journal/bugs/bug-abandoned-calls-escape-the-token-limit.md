# Abandoned calls escaped the limit on tokens

**Status:** fixed

**Found by:** a model that tested limits and reports

**How it showed.** Six unstreamed passthroughs that timed out had 2,400 tokens made under a limit of 120 a minute.

**Cause.** vLLM says nothing of an unstreamed reply until it ends.

**Fix.** The pod reports how many steps its engine has taken since the prefill, and a call that ends with no tokens is charged that many against its limit. It is not billed for them. To stream from the engine would be exact, but its streaming parsers read some texts differently.

**Test.** `tests/engine/vllm/test_true_replies.py::test_an_unstreamed_passthrough_that_is_abandoned_counts_against_the_token_limit`.

**Cost.** The charge is an estimate. While the engine has no stream, its steps come from the profile.
