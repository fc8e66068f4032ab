# New: In the campaign, a reply had the cache hit of an abandoned attempt

**Status:** open

**Found by:** the campaign, at seed 15011394

**How it showed.** A reply was told that 0 tokens were cached. The attempts that made its tokens had 1,152 and more.

**Cause.** Its client went back to before its first token. That resume was planned with no hit, and hung up before any token. A later one was served by the first attempt, with no new plan, so the 0 stayed.
The campaign's stand-in for the API keeps that figure from one connection to the next. The real one takes it from the event id, so the fault may be the stand-in's alone. That has not been shown.

**Fix.** None has been tried, and the checker is unchanged.

**Test.** `tests/lab/fuzz/test_campaign.py::test_a_resume_that_goes_back_to_the_first_attempt_has_that_attempts_hit` is expected to fail.

**Cost.** None.

**Known issue.** In one simulated run of about 20,000, a client that resumed several times from before its first token was told the `cached_tokens` of an attempt that it had abandoned; this has not been seen on real processes, but bill from the record.
