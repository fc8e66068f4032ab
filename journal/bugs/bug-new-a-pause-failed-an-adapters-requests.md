# New: A short pause of an adapter's only engine failed its requests

**Status:** fixed

**Found by:** an independent tester of the fix for [adapters](bug-new-an-adapter-went-to-engines-without-it.md)

**How it showed.** One of two engines had an adapter. Of 4 requests for it during a pause of 4 s, 3 got `engine_error`, and all 4 if its pod was paused. Running streams survived.

**Cause.** A closed pod does not count as having the adapter, so the request goes to one that lacks it, and that failure is final. For a paused engine this had been mended, and the fix for a dead one brought it back.

**Fix.** A scheduler remembers which adapters each pod had when it was last open, also across the pod's restart, and offers nothing to the
pods that lack one. While all that have it are out of service, an accepted stream waits as any does. A new request waits for 8 s, and then gets `502` with the reason, and not `429`.

**Test.** `tests/engine/vllm/test_one_model.py::test_a_request_for_an_adapter_outlasts_a_short_pause_of_its_only_engine`, and the two after it. The one before it has the dead engine.

**Cost.** A pause cannot be told from a death. So if the only such engine is gone for good, each new request takes 8 s to fail, and an accepted stream ends at its deadline.
