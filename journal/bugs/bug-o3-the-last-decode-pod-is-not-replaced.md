# O3: The last decode pod was never replaced

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A region with a prefill pod and a decode pod lost the second. Every request got `503`, and nothing
was ordered.

**Cause.** Only the sum of the two minimums was kept, and the prefill pod met it.

**Fix.** After each sizing the reconciler orders whatever either role lacks. If the other role fills the quota, one of
its spare pods is retired first.

**Test.** `tests/controller/test_keeping_pods.py::test_each_role_is_kept_at_its_own_minimum`, and
`test_a_quota_that_the_other_role_fills_is_made_room_in`. `last_decode_pod_never_replaced` exits with 0.

**Cost.** The region has one pod more until the next slot.
