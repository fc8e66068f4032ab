# A model with no pod raised no alert

**Status:** fixed

**Found by:** a model that tested the operating of a cluster

**How it showed.** Half of all requests timed out at their clients, and nothing fired.

**Cause.** A request that was abandoned at admission was in no counter.

**Fix.** If it had waited beyond its SLO, it counts as refused.

**Test.** `tests/scheduler/test_models.py`.

**Cost.** None.
