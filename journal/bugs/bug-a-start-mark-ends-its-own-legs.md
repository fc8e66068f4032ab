# A scheduler's start ended a request that it was still serving

**Status:** fixed

**Found by:** the campaign through the API (seed 230005176).

**How it showed.** A reply that was received whole was final as `unknown`, and billed for one token.

**Cause.** The scheduler had restarted while cut off, with a clock 5 s slow. It dated its start after the clock was corrected,
so its own leg seemed to be from the run before.

**Fix.** Ids order things, and clocks do not. Facts and start marks name the scheduler's incarnation, and a start never ends a
leg of its own.

**Test.** `test_a_start_ends_only_the_legs_of_other_runs_whatever_their_clocks_said` in `tests/records/test_lost_legs.py`.

**Cost.** Facts and marks have one more field.
