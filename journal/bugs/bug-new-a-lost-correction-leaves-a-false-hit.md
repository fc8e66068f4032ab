# A lost correction left a false cache hit in the usage

**Status:** fixed

**Found by:** the fault campaign

**How it showed.** In one seed of 150, the campaign found a completed reply whose `cached_tokens` was not what any engine had had.

**Cause.** A server may evict or gain a prefix between its grant and its prefill. The true hit then went in a message of its own, from the
prefill pod to the decode pod and on to the scheduler. If either was lost, or overtook the grant, or was overtaken, the grant's figure stood.
So it did when an offer was repeated, and one run's grant met the other's KV cache.

**Fix.** The true hit has no message of its own. It travels in the KV chunks, then in the first token's frame, and in every replay, so no
first token comes without it. The lab's `pod_doors` had ignored the correction, and now take it too.

**Test.** `tests/pod/test_corrected_hits.py::test_no_lost_message_leaves_a_completed_reply_with_a_false_hit`, the last test of that file, and
`tests/lab/emulation/test_hits_at_pod_doors.py`. The review has no script for it.

**Cost.** `KvChunk`, `TokenFrame` and `Replay` each have a new last field, of one byte when it is not used. A request that waits for another's
prefill learns its hit with its first token, and no longer when that prefill ends.
