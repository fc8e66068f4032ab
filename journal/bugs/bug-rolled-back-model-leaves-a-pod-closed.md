# A model that was rolled back left a pod closed

**Status:** fixed

**Found by:** a model that tested the core on simulated pods

**How it showed.** The pod that had been draining for it stayed closed and idle for three minutes.

**Cause.** The change became one to the model that the pod already ran, and so passed for done.

**Fix.** A change is done only when the pod serves. An order for its own model opens a pod that closed only for a change of model.

**Test.** `tests/controller/test_dealer.py` and `tests/pod/test_changing_role.py`.

**Cost.** None.
