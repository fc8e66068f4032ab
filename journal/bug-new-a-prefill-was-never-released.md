# New: A pod kept a prefill's memory after all requests had ended

**Status:** open

**Found by:** the fault campaign, on new seeds

**How it showed.** Seed 12000886 ended with a pod that still held one prefill and its 87 blocks. It is one of two failures in 6,000 seeds.

**Cause.** Not traced. Among its faults, another pod of that region is paused for good.

**Fix.** None has been tried.

**Test.** `test_no_prefill_is_kept_after_every_request_has_ended`, in `tests/lab/fuzz/test_campaign.py`, is expected to fail.

**Cost.** None.

**Known issue.** After many faults at once, a pod can keep the memory of one prefill whose request has ended (1 of 6,000 simulated runs); restarting the pod frees it.
