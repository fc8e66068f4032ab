# The successor of a pod that was replaced waited for a `stop`, or had the old model

**Status:** fixed

**Found by:** `lanternfall campaign --needs`, on seed 4217, and a model that tested the operator's tools.

**How it showed.** An order for a model with no pod waited 17 s for a slow `stop`, while another pool had room. And a reserved pod was retired, and then started again with the same model.

**Cause.** `Reconciler.replace` did not count the machines that were stopping. If it saw no room, it also forgot which model it had retired the pod for.

**Fix.** It counts them, and the place is promised to that model, as for [a turn](bug-three-ways-for-a-need-to-starve.md). The promise is kept if the model lacks a pod, or the sizer still wants one in that pool.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`.

**Cost.** None.
