# W8: Setting one clock of two moved every deadline

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One clock was set back, and a final `cancelled` request delivered 200 more tokens. One slow clock was
put right, and resumes timed out with 53 s left.

**Cause.** The fleet's time was the lower median of the wall clocks at each moment. Of two clocks nobody can tell which
is wrong, so any such vote jumps.

**Fix.** The wall clocks only set the time at a fleet's start. After that it runs on uptime, schedulers take it from
each other, and most wall clocks draw it along at 0.1%. It can still go back if every scheduler restarts. So each
watermark keeps the highest time that it has vouched for, and a resume with an earlier deadline is first checked against
the store (`guard.py`). A stream's records are dated from one reading of the clock, so a step cannot reorder its plans.
Watermarks also no longer expire by a store node's clock. Two clocks are still compared only to half a round trip;
finality leaves 5 s for that.

**Test.** `tests/api/test_clock.py::test_the_fleets_time_does_not_jump_with_a_wall_clock` and
`tests/api/test_true_outcomes.py::test_a_clock_that_goes_back_reopens_no_final_request`.
`clock_step_reopens_final_request` and `corrected_clock_ends_resumes` exit with 0.

**Cost.** A fleet that starts with half of its clocks wrong keeps that error in `created` and `deadline`, less 3.6 s an
hour, until all its schedulers stop together. It logs a warning. A scheduler that starts with a wrong clock, cut off
from the store and from every other, still has nothing to check it by.
