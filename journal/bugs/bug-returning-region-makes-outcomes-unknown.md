# A region that returned made outcomes unknown

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A removed region was added again on new disks, and requests that were cancelled elsewhere were final as
`unknown`.

**Cause.** A closing mark or a retirement ended at the next run's start, and that run vouched only from a second later.

**Fix.** A run that follows a closing mark or a retirement vouches from that mark on, whatever its disk, since no run can
have taken a stamp in between.

**Test.** `test_a_region_that_returns_on_new_disks_leaves_no_gap` in `tests/records/test_regrouping.py`.
