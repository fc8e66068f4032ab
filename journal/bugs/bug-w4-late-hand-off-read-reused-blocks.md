# W4: A late hand-off read KV cache whose lease had ended

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A decode worker stalled past NIXL's lease of 30 s, and the reply had 190 of 200 tokens wrong.

**Cause.** Neither the export nor the fetch had a time limit. The decode engine also cached what it read, for later
requests.

**Fix.** `engine/vllm/leases.py`. The lease is timed on the fetching pod's own clock, from a moment that must precede
it. An old export is not fetched. A fetch that was not seen to finish, or to be aborted, within the lease changes every
cache salt, and fails each request that has had no token yet. This is judged when a token is read, and not by a timer, so
it holds for a frozen pod too.

An operator may have shortened the lease. No route shows it, and a prefill's `remote_blocks_expiry_time` is null. So
`lease_meter.py` times an export that nobody fetches, by the engine's count of expired ones, and each export carries as
much as has been seen to hold.

**Test.** `tests/engine/vllm/test_leases.py`. The review's `late_hand_off_reads_reused_blocks` now exits with 0.

**Cost.** A late fetch costs its engine's whole prefix cache, and so does a pod's restart in a region with
`engines_hand_off`. A pod there serves 4.5 s later after it or its engine starts, and for half a minute its exports have
a shorter lease. An engine with a lease under 5 s, or without that metric, hands nothing off. With no prefix cache, an
unstreamed passthrough reply computes its own prompt. The real test of fetching a prefix now caches it through the
cluster, since a stranger cannot know the salt.
