# Verdicts waited for a trio that had left

**Status:** fixed

**Found by:** the campaign through the API, in seeds 300001044, 380077003 and 300100150.

**How it showed.** A retired trio came back, and its region was regrouped at once. Verdicts then waited until the trio was retired again.

**Cause.** Its recorders had stopped before they trusted their disks, so their closing marks vouched for nothing.

**Fix.** Schedulers already retire a trio whose recorders have each left or stopped, but only if one had merely stopped. They now also retire one that is still open after all three have left. A recorder also says that it has stopped if it had yet to vouch, and once two have left, the age of the scheduler's fleet file does not matter.

**What was rejected.** To keep a trio retired until it vouches would let verdicts pass resumes that it is already saving.

**Test.** `test_a_retired_trio_that_comes_back_and_is_regrouped_at_once_is_not_waited_for` in `tests/records/test_regrouping.py`.

**Cost.** Requests of the time for which nobody vouched are in doubt, as after a retirement by hand.
