# A long hole was forgotten

**Status:** fixed

**Found by:** a model that read the code of the holes. Others showed it on live clusters, with shifted clocks.

**How it showed.** A hole of two days left the exports on the ninth day. 3 of 8 replies were billed, and usage looked whole.

**Cause.** Settlers forget marks after eight days. The gap then seemed to begin at the start of time, which is no hole, and the stored hole was recent enough to be revised.

**Fix.** A gap from the start of time says how far nothing is known, and stored holes stay as they are that far. So a hole goes only when marks cover it, also after a lost checkpoint.
Keeping the marks beside each gap was the other option, but it would not have outlasted a checkpoint's loss.

**Test.** `test_a_long_hole_outlasts_the_marks_from_before_it` in `tests/records/test_usage.py`.

**Cost.** None.
