# A cut between schedulers hid a cell's pods

**Status:** fixed

**Found by:** the campaign, at seed 200002899

**How it showed.** A scheduler that was cut off from both schedulers of another cell answered `503` to 121 requests for a model that only that cell ran, though it could reach the pod.

**Cause.** It heard of a cell only from that cell's schedulers. The pods saw nothing wrong, so they sought no other cell.

**Fix.** After 12 s of asking a cell in vain, a scheduler sends `Follow` to those of its pods that no other cell speaks for. They then report to it too, until the cell answers again. A third cell could not have relayed the news, since a region may have only two.

**Test.** The last two tests of `tests/scheduler/test_several_cells.py`.

**Cost.** That scheduler reads up to 288 more pods' reports. Pods of earlier releases ignore the request.
