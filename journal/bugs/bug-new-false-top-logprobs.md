# New: A reply's `top_logprobs` were false if another request asked for `logprob_token_ids`

**Status:** fixed

**Found by:** an independent tester of the fix for W3

**How it showed.** On real vLLM, while a pod examined its engine again and again, 53 of a reply's 80 steps had token 0
at -9999 in place of their top logprobs. Any tenant could do the same to the others.

**Cause.** If one request in a batch has `logprob_token_ids`, vLLM 0.32's sampler gives that table to all of them.

**Fix.** The option is refused by name. A pod's own examinations make the engine choose a token, with
`allowed_token_ids`, and read that token's logprob. The same trial then had no false step.

**Test.** `tests/engine/vllm/test_one_model.py::test_an_examination_spoils_no_top_logprobs_of_the_replies_beside_it`,
and the test after it.

**Cost.** Clients can no longer use `logprob_token_ids`.
