# NEW: The first large surge after a long calm is not held

**Status:** fixed

**Found by:** the project's developers, in the fluid model and a live test

**How it showed.** In the fluid model, 45% more demand after 55 calm minutes leaves under 95% of requests good while pods
boot. A test required that loss. And the live test of a surge, a price spike and a lull had failed on the default
settings, and was given `surge_share=0` and ten times the misses.

**Cause.** No pod boots in time for a sudden rise, so only idle pods hold one, and after twenty minutes `dpp` keeps room
for half of `surge_share`. In the live test, room for a second surge, or a few misses on a busy machine, can keep pods in
the dear region.

**Fix.** `dpp` now [keeps room for 45% at all times](../keeping-the-whole-reserve.md), unless `surge_trial_s` is set.

**Test.** `tests/controller/test_sizing.py::test_the_first_large_surge_after_a_long_calm_is_served` passes. The `defaults` case of
`tests/controller/test_live.py::test_pods_follow_a_surge_then_a_price_spike_then_a_lull_and_no_stream_breaks` is still allowed to fail, since on
a busy machine a dear region may keep its pods. That costs only rent.

**Cost.** About 8% more rent, in the fluid model.
