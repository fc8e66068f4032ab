# A cut between schedulers hides a cell's pods

**Status:** open

**Found by:** the campaign, at seed 200002899

**How it showed.** A scheduler that was cut off from both schedulers of another cell answered `503` for a model that only that cell ran, though it could reach the pod.

**Cause.** It hears of a cell only from that cell's schedulers.

**Fix.** None has been tried. It could ask a third cell, or the pods.

**Test.** The expected failure in `tests/scheduler/test_several_cells.py`.
