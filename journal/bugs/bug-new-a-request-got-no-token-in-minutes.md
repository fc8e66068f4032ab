# New: An accepted request had no token by a deadline of minutes

**Status:** fixed

**Found by:** the fault campaign, on new seeds

**How it showed.** In seed 12001768, a request ran out of time at 312 s with no token, while two pods of its region stood idle. It is one of two failures in 6,000 seeds.

**Cause.** It was recovered on a very slow pod, which quoted 321 s. A recovery was raced only in its last minute. By then the slow pod had announced the prefix that it was computing, so each
rival was told to fetch that from it. And the slow pod agreed to supply it when it was done, since a job always waited for a recovery's prefill: its own would take as long. That is true only on the same pod.

**Fix.** A recovery is also raced if its wait is over a quarter of the time that it has left. A pod that is too slow does not promise others a prefix that it has yet to compute, unless that
would be on time. Nor does any job wait for a prefix from another pod if its scheduler knows a clearly quicker way. The pod declines as stale, so the scheduler forgets that prefix, and has it computed elsewhere.

**Test.** `test_a_recovery_leaves_a_slow_pod_long_before_its_deadline` and `test_nor_does_any_other_attempt_wait_for_that_prefix`, in `tests/scheduler/test_slow_prefills.py`.
The seed is `test_a_request_with_minutes_to_spare_is_served_after_the_faults`, in `tests/lab/fuzz/test_campaign.py`.

**Cost.** Such a prefix may be computed twice. A recovery that waits that long is planned again each second.
