# A restore from before a change of trios stopped verdicts

**Status:** fixed

**Found by:** the campaign through the API (seeds 240000053 and 240000106).

**Cause.** The backup lacked the old trio's closing marks, and its recorders had deleted all trace of it.

**Fix.** [A node finds its former trios in the log](../closing-a-recorder.md), and leaves them again. A restore begins by
stopping every node, so even one on a new disk may close. Once two have left, the requests of the lost time do not wait for
the third.

**Test.** `test_verdicts_go_on_after_a_restore_from_before_a_change_of_trios` in `tests/lab/fuzz/test_upheavals.py`.
