# A23: An idle pod declined a recovery for ever

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With slow host memory, an idle pod declined one resume 213 times, until its deadline.

**Cause.** The time to load its prefix was counted as time in the queue, and would never get shorter.

**Fix.** Only the queue counts. A slow load is weighed against other pods' times (A21).

A review found that at 20 MB/s the resume still missed its deadline, loading for minutes what it could have computed in a second. Host memory
that is slower to read than a token of the longest context is to compute is now left unused.

**Test.** `tests/scheduler/test_accepted_work_first.py::test_an_idle_pod_takes_a_recovery_whose_prefix_is_slow_to_load`.
`recovery_declined_for_ever_by_an_idle_pod` exits with 0.

**Cost.** None known.
