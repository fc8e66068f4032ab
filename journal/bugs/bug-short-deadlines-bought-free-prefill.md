# Deadlines that could not be met bought prefill for nothing

**Status:** fixed

**Found by:** a model's reading of [the change that made missed deadlines free](bug-a-call-had-several-bills.md).

**How it showed.** An unstreamed call whose reply was too long for its deadline had its prompt computed and cached, and took no credit. Nothing bounded that.

**Cause.** Every deadline that passed before a token was taken for our failure.

**Fix.** The scheduler, which knows `max_tokens` and the plan, says in the last fact whether the client's own deadline was too short for a sound pod. Such a miss is paid from the credit, which it may overdraw by half as much as repeats may. A miss with a default deadline, or after a failover, stays free.

**What was rejected.** Comparing only `predicted_s` with the deadline needs no new field. But the easy way to miss a deadline is a long unstreamed reply, whose first token is on time. Counting the tokens that were made would prove whose fault it was, but the prompts of one call end together, and a passthrough's count is a guess.

**Test.** `tests/api/test_missed_deadlines.py`, and `test_deadlines_that_cannot_be_met_buy_no_more_prefill_than_the_credit` in `tests/records/test_bills.py`.

**Cost.** A fact takes one more byte. At first [a frozen pod passed for a short deadline](bug-a-frozen-pod-passed-for-a-short-deadline.md).
