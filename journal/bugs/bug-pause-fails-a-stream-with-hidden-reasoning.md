# A pause failed a stream that had tools and hidden reasoning

**Status:** fixed

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** One of two engines with drafts was paused for 25 s, and 3 of 10 such streams ended with `resume_mismatch`.

**Cause.** vLLM gives no token ids for such a chat, so zeros stand for them. Any second attempt then matched at its pod, and won the race. The API server found the other text only after the first attempt had been cancelled.

**Fix.** Before such an attempt can win, its first deltas are compared with what the client has. If they differ, the stream goes on waiting, as it does when tokens differ.

**What failed, or was rejected.** Not to race such a stream would leave it waiting until its deadline for an engine that has hung. A first version let a shorter text pass, and a model that tested the fix still saw 6 of 10 streams fail.

**Test.** `tests/engine/vllm/test_slow_engines.py::test_so_does_one_whose_token_ids_are_hidden`.

**Cost.** None.
