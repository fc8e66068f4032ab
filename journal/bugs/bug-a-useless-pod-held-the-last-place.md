# In a full fleet, a bound request stayed without a pod

**Status:** fixed

**Found by:** the campaign of needs

**How it showed.** On seed 455 it waited for good, though a fleet existed that served everybody.

**Cause.** Its model was also owed a pod anywhere. That pod served no request, and held the only place to which another model could move.

**Fix.** Schedulers say when all requests of a model have narrower needs. Such a model is owed only its `min_pods` elsewhere. Schedulers of 0.4.0 never say so, and are treated as before.

**Test.** Seed 455 of `tests/lab/fuzz/test_needs_campaign.py`.

**Cost.** None.
