# One pod with no notice kept long replies in a reclaimed region

**Status:** fixed

**Found by:** reading the rule of evacuation.

**How it showed.** With seven pods of eight under notice, long replies moved only in their pods' last 12 s, all at once.

**Cause.** Pods were drained only when the odds of a turn's leaving reached 1, and those are scaled by the share of pods that have a notice.

**Fix.** Where most of a region's pods have a notice, those are drained in their last minute, and no stream moves from one of them to another that goes about as soon. The pods that stay may take streams.

**Test.** `test_a_long_reply_leaves_well_before_the_end_though_one_pod_of_eight_has_no_notice` in `tests/scheduler/test_evacuation.py`.

**Cost.** A reply that would have ended in that minute may move for nothing. The workload `evacuation`, in which every pod has a notice, was not run again.
