# A region without pods hid a reply that could not fit

**Status:** fixed

**Found by:** a model that tested the core on simulated pods

**How it showed.** An idle fleet answered `429` to a prompt that no pod could hold.

**Cause.** The largest pod was taken over every region's profile, even where no pod can be.

**Fix.** Only regions with a quota of pods count.

**Test.** `tests/scheduler/test_models.py`.

**Cost.** None.
