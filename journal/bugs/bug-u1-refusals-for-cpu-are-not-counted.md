# U1: A scheduler's own refusals were not counted

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Of 818 refusals the metric had under 220. `status` showed 0 when no scheduler answered.

**Cause.** Only the core counted, and it never sees a request that the API server refuses.

**Fix.** Every `429` or `503` for a new request is counted, but for a tenant's own rate and stream limits. The
controller does not take these for demand. Rates are `null`, or a dash, where no scheduler answered.

**Test.** `tests/api/test_costly_input.py::test_refusals_that_never_reach_the_core_are_counted` and
`tests/dashboard/test_snapshot.py::test_when_nothing_answers_nothing_old_is_shown`, which used to ask for the 0.
`refusals_for_cpu_are_not_counted` now exits with 0: 876 of 876.

**Cost.** `status --json` may have `null` where it had 0.
