# W4: A late hand-off read KV cache whose lease had ended

**Status:** partly fixed

**How it showed.** A decode worker stalled past NIXL's lease of 30 s, and the reply had 190 of 200 tokens wrong.

**Cause.** Neither the export nor the fetch had a time limit. The decode engine also cached what it read, for later
requests.

**Fix.** `engine/vllm/leases.py`. The lease is timed on the fetching pod's own clock, from a moment that must precede
it. An old export is not fetched. A fetch that was not seen to finish, or to be aborted, within 27 s changes every cache
salt, and fails each request that has had no token yet. This is judged when a token is read, and not by a timer, so it
holds for a frozen pod too.

A lease that an operator has shortened is not noticed. No route shows it. An export has `remote_blocks_expiry_time`, but
on its engine's own monotonic clock, which a pod on another machine cannot read.

**Test.** `tests/engine/vllm/test_leases.py`, in which
`test_a_reply_is_exact_where_the_operator_has_shortened_the_lease` is expected to fail. The review's `late_hand_off_reads_reused_blocks` now exits with 0.

**Cost.** A late fetch costs its engine's whole prefix cache, and so does a pod's restart in a region with
`engines_hand_off`. vLLM's `kv_lease_duration` must not be set below its default. With no prefix cache, an unstreamed
passthrough reply computes its own prompt. The real test of fetching a prefix now caches it through the cluster, since a
stranger cannot know the salt.

**Known issue.** Leave NIXL's `kv_lease_duration` at 30 s or more: with less, an engine that stalls during a hand-off
can give a wrong reply.
