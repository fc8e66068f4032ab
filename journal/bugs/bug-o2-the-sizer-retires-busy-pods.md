# O2: The sizer retired pods that were full of streams

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Arrivals stopped, and `dpp` shrank the region to its minimum. 66 of 120 accepted streams missed their
deadlines, with no fault.

**Cause.** Demand is arrivals times work, so it was 0. Nothing else looked at what was running, and a pod that could not
move its streams was ended after 75 s anyway.

**Fix.** For every sizer, no decode pod is retired if the rest would be over 80% full of running streams. A retired pod
that reports jobs, or that may be serving unheard, is waited for, for up to an hour. That includes one that is still
listed as booting only because the controller cannot reach it.

**Test.** `tests/controller/test_keeping_pods.py::test_pods_that_are_full_of_streams_stay_when_arrivals_stop`, and
`test_a_retired_pod_is_not_ended_while_it_may_still_have_streams`. `sizer_retires_busy_pods` exits with 0. For the last,
`test_a_pod_that_serves_unheard_is_not_ended_at_once_for_seeming_to_boot`.

**Cost.** A pod with a long reply that cannot move is billed until that ends. The frontier's figures were not measured
again.
