# A fleet's second model got `503` just after it was published

**Status:** fixed

**Found by:** a model that tested the controller's needs.

**Cause.** A request waits for a pod only under the controller's promise, and a new model took that over from the others. With one model there is no such promise, so the second had none for up to 3 s.

**Fix.** A new model [starts with that promise](bug-a-restarted-scheduler-refused-those-who-waited.md).

**Test.** `test_a_model_can_be_waited_for_as_soon_as_it_is_published` in `tests/controller/test_lost_needs.py`.

**Cost.** None.
