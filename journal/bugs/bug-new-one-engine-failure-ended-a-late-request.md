# New: One passing failure of its only engine ended a late request

**Status:** fixed

**Found by:** a developer, while tracing a test that failed on busy cores

**How it showed.** A proxy answered one call with `502`, and the request got `engine_error` 50 ms later, though its engine was well.

**Cause.** A request avoids the pod that has failed it, so there was no plan. One that was already late was then refused, and nothing made it forget that pod first.

**Fix.** It forgets which pods to avoid, and asks again 0.2 s later. So it does while the only pods have closed, but are still on the scheduler's short lists. The limit of seven failures still holds.

**Test.** `tests/engine/vllm/test_one_model.py::test_a_request_that_is_already_late_is_tried_again_after_its_only_engine_has_failed_it`, and the one after it.

**Cost.** A late request that its engines keep failing takes about 4 s to get its error.
