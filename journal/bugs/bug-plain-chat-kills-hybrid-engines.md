# A plain chat kills the CPU engines of a model with Mamba layers

**Status:** open

**Found by:** a model that tested real engines (P79 and P84)

**How it showed.** In one run, a chat of 311 tokens with no seed killed both vLLM servers of an `lfm2` model with "CPU Generator does not use offset", and got `502`. Sent straight to them, it got `200`.

**Cause.** We add a seed, and `PrefillGuard` expects vLLM to split only prefills of over 1,792 tokens. With Mamba layers, vLLM also splits one at its last block boundary.

**Fix.** None has been merged, for lack of time.

**Test.** None yet.
