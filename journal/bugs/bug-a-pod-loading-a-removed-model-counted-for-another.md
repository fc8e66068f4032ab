# A pod that was loading a removed model counted for another

**Status:** fixed

**Found by:** `lanternfall campaign --needs`, on seed 5234.

**How it showed.** A model had no pod for its `min_pods`, and none was ordered, though a pool had room.

**Cause.** A pod that was changing to a model which had just been removed was told to take that one next. It counted at once, though it had two loads ahead of it.

**Fix.** It counts only once the first load has ended.

**Test.** That seed in `tests/lab/fuzz/test_needs_campaign.py`.

**Cost.** None.
