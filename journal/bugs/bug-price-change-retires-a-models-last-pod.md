# A rise in spot prices retired a model's last pod

**Status:** fixed

**Found by:** a model that tested the core on simulated pods

**How it showed.** Four models had a pod each. After one region's price rose, a model with steady requests had none for 120 s.

**Cause.** The reconciler had floors for roles, and none for models. The pods that it had ordered ran other models than those that it then retired.

**Fix.** Every step that takes a serving decode pod from a model, whether it retires, replaces or changes that pod, draws on one count of the model's spare pods. A pod that has yet to serve does not count. Only a lowered quota overrides that.

**Test.** `tests/controller/test_dealer.py`.

**Cost.** A model's last pod may stay in the dearer region.
