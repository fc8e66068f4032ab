# A fixed fleet kept an on-demand stand-in above its counts

**Status:** fixed

**Found by:** a model that tested the operator's tools.

**How it showed.** A region of one pod rented a stand-in while spot was sold out. When spot came back, that pod was given a second model, and both stayed.

**Cause.** Each was then a need's last pod.

**Fix.** Under `fixed`, if more pods serve than a region's counts and needs rely on them all, those of the extra one take turns again. A model's `min_pods` still keeps it.

**Test.** `tests/controller/test_turns_by_renting.py`.

**Cost.** The models share one pod again, as they did before the reclaim.
