# A26: A request that no pod could hold was accepted, or told to try again

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** On pods of 8,192 tokens, 7,400 + 1,000 with `ignore_eos` got its `200` and hung. A prompt of 9,000 got `429` for ever.

**Cause.** Only real engines reported a context window, and nothing compared a request with a simulated pod's memory.

**Fix.** The scheduler compares the prompt and the known part of the reply with the largest decode pod in the fleet file, and answers `400
context_length_exceeded`, naming the field. A reply of unknown length that outgrows every pod ends with that error at once. A prompt that
cannot be prefilled before its deadline still gets `429`, on purpose: that depends on what is cached, so the same request may succeed later.

A review found that a request which only another region's pods could hold spent all its offers on small pods at home, and got `429` for ever.
Regions whose decode pods are too small are now left out of its plans.

**Test.** `tests/scheduler/test_what_can_finish.py::test_what_no_pod_has_memory_for_gets_an_error_that_names_the_field`.
`reply_larger_than_any_pod` exits with 0.
Pods of two sizes: `test_what_only_another_regions_pods_can_hold_is_served_there`, in the same file.

**Cost.** None known.
