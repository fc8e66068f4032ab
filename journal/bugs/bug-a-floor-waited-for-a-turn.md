# A model with `min_pods` waited five minutes for another model's turn

**Status:** fixed

**Found by:** a model that tested the controller with `--commands`.

**How it showed.** A full fleet of two pods served a model with `min_pods = 1` and one with none. A third was published with `min_pods = 1`, and got `503` for 310 s. Under `fixed`, the same followed the death of a floor's only pod. 0.4.0 has the first case too.

**Cause.** The dealer leaves no model out when the floors fill the fleet, so the model with no floor still relied on its pod. The floor then waited like any need, until it was overdue and that turn was over.

**Fix.** A need that is under its floor, and can neither rent a pod nor take a free one, ends a turn at once.

To have the dealer leave out every model without a floor in such a fleet was rejected on paper. It counts pods of all regions together, so a floor that one full region cannot meet would idle the others.

**Test.** `test_a_floor_that_is_published_in_a_full_fleet_waits_for_no_turn`, in `tests/controller/test_turns_by_renting.py`. The campaign of needs gave the same verdicts as before on 550 seeds.

**Cost.** A model with no floor can lose a pod that it was only just given.

## What is left

Under `fixed`, a stand-in that runs a model at its floor is never given up, since nothing moves that floor to the pod that was meant to relieve it. That pod could be started for the stand-in's model. It has not been tried. The file's last test is expected to fail.
