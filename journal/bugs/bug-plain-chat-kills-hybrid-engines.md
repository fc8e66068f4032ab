# A plain chat kills the CPU engines of a model with Mamba layers

**Status:** fixed

**Found by:** a model that tested real engines

**How it showed.** In one run, a chat of 311 tokens with no seed killed both vLLM servers of an `lfm2` model with "CPU Generator does not use offset", and got `502`. Sent straight to them, it got `200`.

**Cause.** We add a seed, and `PrefillGuard` expects vLLM to split only prefills of over 1,792 tokens. With Mamba layers, vLLM also splits one at its last block boundary.

**Fix.** If the engine's metrics show `mamba_cache_mode="align"`, every sampled prompt of over one block is first prefilled greedily up to its last block boundary. The seeded request then computes at most one block, which is never split. It costs one more call.

**Test.** `tests/engine/vllm/test_deployments.py`, whose stand-in dies in the same way, and `tests/real/test_vllm_deployments.py`.
