# A timer outranked a withdrawal that was on its way

**Status:** fixed, unless the scheduler's shared memory is lost too

**Found by:** a model that tested the bills on live clusters.

**How it showed.** After a partition of 45 s, 163 of 700 calls that had got `504` were final as `completed`, and billed in full. A scheduler
that was killed and came back after 45 s left 15 replies billed that it had never sent.

**Cause.** A completion with no receipt was billed 30 s after its own time, whether or not its scheduler could have been heard since. A writer
also sent a withdrawn completion again in an earlier batch than its withdrawal.

**Fix.** Such a completion now waits as a leg with no end does: for its scheduler's next start, or else for six hours. A new run appends the withdrawals that it inherits
before its start mark. A batch that is sent again takes along the withdrawals of its requests.

| Option | Result |
|---|---|
| Only send the withdrawal with its completion | It misses a completion that the recorders took just before the cut, and every crash |
| Count the 30 s from the completion's arrival in the log | The same crashes, and any longer partition |
| Bill after 30 s, and correct later | The final answer says `completed` of a reply that never came |
| **Wait for the scheduler** | One rule for all that a scheduler still owes |

**Test.** `test_it_waits_for_a_scheduler_that_is_cut_off_or_down` in `tests/records/test_bills.py`, and the first two in `tests/records/test_facts_on_their_way.py`. None depends on chance.
Live, 353 calls were answered across such a crash, and 353 replies were billed.

**Cost.** If a scheduler never comes back, the replies that were ending as it died are final after six hours, like its open streams.
