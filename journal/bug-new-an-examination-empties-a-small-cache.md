# New: A restarted pod no longer found its engine's cached prompts

**Status:** open

**Found by:** `make test-real`

**How it showed.** An engine with room for 12,800 tokens had none of a cached prompt left after its pod was restarted.

**Cause.** By reading: a pod that starts examines its engine, now with long prompts too, and together they push out a cache this small.

**Fix.** None has been tried.

**Test.** `test_a_pod_knows_what_was_cached_before_it_started_and_what_a_stranger_pushed_out`, in `tests/real/test_vllm_cache.py`, is unchanged, and is expected to fail.

**Cost.** None.

**Known issue.** Restarting a pod can empty the prefix cache of a very small engine (seen with room for 12,800 tokens), so those prompts are computed again.
