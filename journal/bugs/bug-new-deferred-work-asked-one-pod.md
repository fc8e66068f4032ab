# New: Deferred work waited on an idle fleet, since it asked only one pod

**Status:** fixed

**Found by:** the fault campaign, with seed 13003465

**How it showed.** A flex request with a distant deadline had not started after 30 s, though every pod was idle. The cheapest prefill pod, in another region, was cut off from its gate for good.

**Cause.** A deferred request makes one offer a second, and forgot before each which pods had declined it. So each went to the same pod, which could not send KV cache. It would have waited until its deferral ended.

**Fix.** It goes on avoiding a pod that has failed it, until there is no other plan, or a pod declines it for want of a lane.

**Test.** `test_a_pod_that_cannot_serve_it_is_asked_again_only_if_no_other_is_left`, in `tests/scheduler/test_flex.py`, and the seed in `tests/lab/fuzz/test_campaign.py`.

**Cost.** After the pod that holds its prefix has declined it for want of memory or of a link, such a request may start elsewhere, where it would have waited for that pod.
