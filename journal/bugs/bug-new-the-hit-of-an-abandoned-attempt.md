# New: A reply had the cache hit of an abandoned attempt

**Status:** fixed

**Found by:** the campaign, at seed 15011394

**How it showed.** A reply was told that 0 tokens were cached. The attempts that made its tokens had 1,152 and more.

**Cause.** Its client went back to before its first token. That resume was planned with no hit, and hung up before any token. A later one was served by the first attempt, with no new plan.
That attempt had been handed over, so its pod had no hit to tell, and the 0 stayed.

The real API did the same, in the reply and in its record. An event id carried the hit of the current plan, whether or not that plan ever ran. A reply that is not streamed gets a new id
with each plan, and a stream's first id has the first plan's.

**Fix.** An event id carries a plan's hit only once the attempt has made a token, or its engine has measured the hit. A resume from an earlier id takes the figure from its pod, its own plan or a
completion, and otherwise reports `null`. The campaign's stand-in for the API does likewise. The checker is unchanged.

**Test.** `tests/api/test_cache_hits.py`: `test_a_resume_that_was_planned_and_left_gives_its_hit_to_no_later_one` and the two after it. The seed is in `tests/lab/fuzz/test_campaign.py`.

The campaign's stand-in was changed with the API, and that alone makes the seed pass, so only the tests of the API show this fix.

**Cost.** A resume from before the first token, whose pod took the reply over from another, reports `null` where the id's figure was usually right. If it then fails over, it may report the hit that
the next attempt measures, as any stream with an unknown hit does. A resumable reply signs its id once more, and one that is not streamed gets one more empty event.
