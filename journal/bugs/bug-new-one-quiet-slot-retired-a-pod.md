# New: One quiet slot retired a pod in the middle of a surge

**Status:** fixed

**Found by:** `test_sized_engines.py`, which failed in 2 of 20 runs on starved cores

**How it showed.** The controller retired a second engine in the first slot in which it served, and started a third moments later. No reply was harmed.

**Cause.** Demand must have stayed low for half a horizon before pods go, but the room for a surge followed each slot's demand at once.
The test was wrong too. Its clients wait for their replies, so its surge is 0.45 to 0.95 of a pod, and the default room asks for a second from about 0.7. With only the controller changed, 2 of 29 runs still failed so.
In one more, something else took an engine's port before the engine had started.

**Fix.** Pods that serve are kept for the room that demand needed before it dipped. The live test asks for more room, so that its surge is clearly one, and holds its ports.
The default's threshold is now tested without a clock.

**Test.** `tests/controller/test_sizing.py::test_the_room_for_a_surge_outlasts_one_quiet_slot`, and the test before it.

**Cost.** After a fall in demand, the pods that were room for a surge go up to half a horizon later: 70 s at the defaults.
With `lanternfall frontier --fluid --seeds 8 --no-hindsight dpp`, a million good requests cost $2,373 where they cost $2,355, and 99.98% were good either way. The worst minute was 97.5%, where it was 98.3%. The tables in the documents were not measured again.
