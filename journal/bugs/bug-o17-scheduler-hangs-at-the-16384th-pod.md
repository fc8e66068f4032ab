# O17: A scheduler hung at the 16,384th pod

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** That pod's first report never returned.

**Cause.** The prefix index has 16,383 numbers for pods, and the search for a free one had no way out.

**Fix.** Free numbers are kept in a queue. A pod that finds none gets one beyond the index: it serves as any other, but that scheduler does
not follow its cache.

**Test.** `tests/scheduler/test_large_regions.py::test_more_pods_than_the_prefix_index_has_numbers_for_are_all_known`.
`scheduler_hangs_at_the_16384th_pod` exits with 0.

**Cost.** Pods beyond the 16,383rd get cache hits only by chance.
