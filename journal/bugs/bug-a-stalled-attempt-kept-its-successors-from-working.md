# A stalled attempt kept its successors from working

**Status:** fixed

**Found by:** the campaign, at seed 715303614.

**How it showed.** A prefill pod granted a request, and its KV cache never came. With one decode pod, the request missed a deadline of 60 s beside a sound prefill pod.

**Cause.** It had been put down to the hedge, which held the memory that a successor needed. Giving that hedge up changed nothing in the test. A trace showed two more causes. With no other decode pod there was no plan, so the whole list of pods to avoid was cleared. And a successor that did avoid the stalled pod still fetched its prefix from there.

**Fix.** A recovery with no plan first forgives only its decode pods. After a stall it avoids the other pods as sources too. A hedge with no token gives way to a successor that needs its memory, once it has been overdue for a quarter of the time that is left.

**Test.** `test_a_stalled_attempt_is_made_again_on_the_only_decode_pod` in `tests/lab/fuzz/test_campaign.py`. It now allows 25 s, where even its control took nearly all of 60.

**Cost.** After a transfer that was only slow, the prefix may be computed again.
