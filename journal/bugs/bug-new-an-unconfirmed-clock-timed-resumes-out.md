# A scheduler with an unconfirmed clock timed resumes out

**Status:** given up for small errors, and fixed for large ones

**Found by:** [the campaign through the API](../the-campaign-through-the-api.md), in seeds 7200106 and 7300152

**How it showed.** A scheduler restarted while its peers were down, and its wall clock was then set hours ahead. Resumes with time to spare got `resume_timed_out`, which ends a call.

**Fix.** If a clock that no peer has confirmed puts a resume over 5 s past its deadline, the resume gets `503`, and its client tries elsewhere. If that clock is right, the deadline has passed and nothing is owed.

**What is left.** An error of less than the time that is left, plus those 5 s, still shortens a resume. A lone scheduler cannot know of it, and to distrust its clock there would end other resumes after their deadlines.

**Test.** `tests/engine/vllm/test_rival_replies.py::test_a_wrong_clock_that_no_peer_has_confirmed_ends_no_resume`.

**What was rejected.** Such a scheduler also dates new requests by its clock, so they are billed under a later hour. The log's
marks bound the time only from below: after an outage they can advance while far behind it. To set a clock back by them would
misdate the requests of a scheduler whose clock is right.

The store's date of a fact bounds it from above, so a settler could cap the hour there. We did not build that either. The id, the reply's `created` and the final answer all have the scheduler's date, so a row would no longer be the sum of its hour's answers. And two clocks that differ do not say which is wrong: after an outage of eight hours, a store whose leader is eight hours slow gives the same log. The cap would then move sound requests to hours that customers have closed, whereas a later hour is always still open.

## The exact conditions of the limit

**A lone scheduler whose clock is fast ends resumes early, and bills requests under a later hour.** It happens if it has restarted and no peer has confirmed its clock. A resume ends early if the error is less than the time left plus 5 s. A request whose verdict waits for marks, such as one with a call key, is final only once the fleet's time has reached its date: after 8.3 hours in seed 712002044, where the campaign waits 7.25. Keep clocks in sync. *Why:* It has no other clock to compare with.
