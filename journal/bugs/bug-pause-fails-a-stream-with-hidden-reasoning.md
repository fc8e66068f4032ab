# A pause fails a stream that has tools and hidden reasoning

**Status:** open

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** One of two engines with drafts was paused for 25 s, and 3 of 10 such streams ended with `resume_mismatch`.

**Cause.** vLLM gives no token ids for such a chat, so zeros stand for them. Any second attempt then matches at its pod, and wins the race. The API server finds the other text only after the first attempt has been cancelled.

**Fix.** None yet. The offer could carry the `Transcript`'s checksums, so that the pod checks the text before it releases a token.

**What failed, or was rejected.** Not to race such a stream would leave it waiting until its deadline for an engine that has hung.

**Test.** `tests/engine/vllm/test_slow_engines.py::test_so_does_one_whose_token_ids_are_hidden`, which is expected to fail.

**Cost.** None.
