# New: An accepted request had no token by a deadline of minutes

**Status:** open

**Found by:** the fault campaign, on new seeds

**How it showed.** In seed 12001768, a request ran out of time at 312 s with no token. It is one of two failures in 6,000 seeds.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** `test_a_request_with_minutes_to_spare_is_served_after_the_faults`, in `tests/lab/fuzz/test_campaign.py`, is expected to fail.

**Cost.** None.

**Known issue.** After many faults at once, an accepted request with a deadline of minutes can end with an error and no token (1 of 6,000 simulated runs), so send it again.
