# O14: A lowered `max_pods` was ignored

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** An hour after the quota was halved, a busy region still had twice as many pods.

**Cause.** The quota limited only new orders.

**Fix.** The reconciler retires whatever is above it. Those pods drain as any other.

**Test.** `tests/controller/test_keeping_pods.py::test_a_quota_that_is_lowered_is_kept_however_busy_the_region`.
`lowered_max_pods_is_ignored` exits with 0.

**Cost.** None known.
