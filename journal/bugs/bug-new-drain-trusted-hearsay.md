# New: `drain` and `/health` counted a pod that a scheduler had only heard of

**Status:** fixed

**Found by:** an independent tester of the fixes to the store and the operator's tools

**How it showed.** With one scheduler cut off from another region's pod, but not from that region's scheduler, `drain` took the last usable
scheduler or pod, and 6 of 6 streams failed. The scheduler that could reach no pod answered `/health` with `200`.

**Cause.** Other regions' pods are known from summaries. A scheduler learned that it cannot reach one only when an offer went unanswered.

**Fix.** `drain` has each scheduler put a question to up to 32 decode pods, and counts those that answer. A call of `/health` does the same for a scheduler
with no decode pod in its region, so a call about 4 s later gets `503` if none has answered. A scheduler of 0.2.0 is still taken at its word.

**Test.** `test_a_pod_that_is_only_heard_of_is_no_heir` in `tests/dashboard/test_drain_checks.py`, and
`test_an_idle_scheduler_finds_out_whether_it_reaches_the_pods_that_it_hears_of` in `tests/scheduler/test_unreachable_pods.py`.

**Cost.** `drain` takes 0.2 s longer, or 3 s if a pod does not answer. A scheduler without local decode pods sends up to 32 pods a small message, at most twice a second.
