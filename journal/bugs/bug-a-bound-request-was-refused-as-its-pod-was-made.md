# A bound request got 503 while its only pod was replaced

**Status:** fixed

**Found by:** a model that tested the controller

**How it showed.** With `--commands` and a geography of one pod, a request that had waited 50 s got `503 no_pods` at the moment when the pod was retired for its sake.

**Cause.** Schedulers let a bound request wait only beside a pod that they heard, or one that was changing model in place.

**Fix.** The controller names every region that has a pod or can rent one, at all times. So the first request of an empty geography waits too.

**Test.** `tests/controller/test_lost_needs.py`, and the check `turned away` of the campaign of needs.

**Cost.** Among several models, a bound request whose geography's pods have just died waits for their successors, and does not get `503` at once.

**What failed.** Naming only the regions with a retired, stopping or booting pod left gaps: the pod could be gone before the next prices went out, and the order could wait for the next slot.
