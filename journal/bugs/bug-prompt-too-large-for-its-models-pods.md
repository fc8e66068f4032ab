# A prompt that none of its model's pods could hold got 429 for ever

**Status:** fixed

**Found by:** a model that tested the core against the promises

**How it showed.** An idle fleet told the client to try again, if another region had larger pods of other models.

**Cause.** The largest pod was taken over all regions.

**Fix.** A request that is about to be refused gets `400 context_length_exceeded` if it is too large for every region that may run its model. A region counts while it is out of sight, and for ten minutes after it last ran the model. To a new scheduler it counts until all of its planned decode pods have been seen, or for ten minutes. The rule is that missing evidence is not agreement.

**Test.** `tests/scheduler/test_models.py::test_a_prompt_that_none_of_its_models_pods_could_hold_is_not_told_to_try_again`, and the two after it.

**Cost.** For up to ten minutes the answer is still `429`. The controller does not move a model to larger pods for such a prompt.

**What failed.** At first a new scheduler took a pod that it had not seen for one that did not exist, and gave `400` to a valid prompt while that pod was paused. A model that tested the fix found it.
