# New: A short pause of an adapter's only engine failed its requests

**Status:** open

**Found by:** an independent tester of the fix for [adapters](bug-new-an-adapter-went-to-engines-without-it.md)

**How it showed.** One of two engines had an adapter. Of 4 requests for it during a pause of 4 s, 3 got `engine_error`, and all 4 if its pod was paused. Running streams survived.

**Cause.** A closed pod does not count as having the adapter, so the request goes to one that lacks it, and that failure is final. For a paused engine this had been mended, and the fix for a dead one brought it back.

**Fix.** None has been tried. Left to try: avoid the other pods for some seconds more.

**Test.** `tests/engine/vllm/test_one_model.py::test_a_request_for_an_adapter_outlasts_a_short_pause_of_its_only_engine` is expected to fail.

**Cost.** None.

**Known issue.** While every engine or pod that has an adapter is paused, even for under 2 s, new requests for it can get `502` (`engine_error`) if another engine lacks it, so load each adapter on every engine.
