# New: A pod kept a prefill's memory after all requests had ended

**Status:** fixed

**Found by:** the fault campaign, on new seeds

**How it showed.** Seed 12000886 ended with a pod that still held one prefill and its 87 blocks. It is one of two failures in 6,000 seeds.

**Cause.** A job expires after one and a half times the wait that was quoted for it. This one's prefix was to come from a pod that was 1,000 times too slow, and quoted 496 s.
That pod then froze for good, and the scheduler's cancel was lost in a partition. So the memory was held for 750 s. Streams check that their scheduler still listens, but jobs checked nobody.

**Fix.** Once a job is 5 s old, its pod asks each second whether its neighbours are there: the scheduler or pod that made the offer, and the pod that it waits for. It gives the job up after 30
questions with no answer. A cap on the expiry would instead have ended long prefills that are going well. A prompt in a real engine's queue is still kept until its deadline.

**Test.** `test_a_long_job_is_given_up_if_a_neighbour_freezes_for_good` and `test_a_long_job_whose_neighbours_answer_is_kept`, in `tests/scheduler/test_slow_prefills.py`.
The seed is `test_no_prefill_is_kept_after_every_request_has_ended`, in `tests/lab/fuzz/test_campaign.py`.

**Cost.** One small question and answer a second for each such neighbour, in messages that exist already. A prefill that is overdue, or on a pod that is too slow, starts again if its scheduler is paused or cut off for over 30 s meanwhile. At first [any did](bug-new-a-long-prefill-was-given-up.md).
