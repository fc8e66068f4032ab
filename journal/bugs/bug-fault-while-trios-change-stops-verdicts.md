# A fault while trios change holds up verdicts until the old trio is retired

**Status:** open

**Found by:** the campaign through the API, once it drew changes of trios (seeds 200001355, 200001557 and 200011333, among others).

**How it showed.** A region gained or lost a scheduler. The old trio stayed listed after every fault had healed. Requests
that needed its marks had no final answer for hours, or at all, and a resume without `X-Is-Latest` timed out.

**Cause.** A recorder that restarts on an empty or old disk after the change cannot close its old trio, since its former machine may
only be cut off. Nor can one that crashed, and never meets a peer of the old trio again.

**Fix.** Two thirds of the failing seeds had other causes, which are fixed. For the rest, `lanternfall recorders --retire` is a remedy and no fix.
We had the campaign run it, and all 23 such seeds that we tried then settled, in doubt. That step was taken out again, since it excused the doubt.

**Test.** `test_a_trio_closes_when_its_region_loses_a_scheduler` in `tests/records/test_unseen_resumes.py`, which is expected to fail with a lost disk.
