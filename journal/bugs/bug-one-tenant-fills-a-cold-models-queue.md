# One tenant filled the queue of a model with no pod

**Status:** fixed

**Found by:** a model that tested the core against the promises

**How it showed.** Behind 1,000 requests of one tenant, all of another's got `503`.

**Cause.** The queue knew no tenants.

**Fix.** When it is full, the newest request of the tenant with the most gives way.

**Test.** `tests/scheduler/test_models.py`.

**Cost.** None.
