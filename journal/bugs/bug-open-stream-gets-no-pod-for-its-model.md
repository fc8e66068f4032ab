# An open stream got no pod for its model

**Status:** fixed

**Found by:** a model that tested the core on simulated pods

**How it showed.** A rare model's last pod was preempted five minutes after its last new request, and its stream waited until its deadline.

**Cause.** Only new requests were demand.

**Fix.** Schedulers report each model's open requests, and the controller takes those for a wish (rule 7).

**Test.** `tests/controller/test_dealer.py` and `tests/scheduler/test_models.py`.

**Cost.** `ModelDemand` has a new last field, and a scheduler counts its streams once a second.
