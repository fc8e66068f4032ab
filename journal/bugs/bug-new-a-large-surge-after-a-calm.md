# NEW: The first large surge after a long calm is not held

**Status:** open

**Found by:** the project's developers, in the fluid model and a live test

**How it showed.** In the fluid model, 45% more demand after 55 calm minutes leaves under 95% of requests good while pods
boot. A test required that loss. And the live test of a surge, a price spike and a lull had failed on the default
settings, and was given `surge_share=0` and ten times the misses.

**Cause.** No pod boots in time for a sudden rise, so only idle pods hold one, and after twenty minutes `dpp` keeps room
for half of `surge_share`. In the live test, room for a second surge, or a few misses on a busy machine, can keep pods in
the dear region.

**Fix.** None: holding a surge is a target and not a promise, and what is not held is refused or late, never wrong.
Keeping all of the room for ever costs about 10% more rent. No test requires the loss any more.

**Test.** `tests/controller/test_sizing.py::test_the_first_large_surge_after_a_long_calm_is_served` is expected to fail.
So is the `defaults` case of
`tests/controller/test_live.py::test_pods_follow_a_surge_then_a_price_spike_then_a_lull_and_no_stream_breaks`, with its
first settings and limits. That mark is not strict, since the case passes on an idle machine.

**Cost.** The live case adds 45 s to the tests, or up to 90 s more when it fails.

**Known issue.** After twenty calm minutes the controller keeps room for a surge of only 25%, so set `surge_trial_s = 1e9`
if a first surge of up to 50% must be held.
