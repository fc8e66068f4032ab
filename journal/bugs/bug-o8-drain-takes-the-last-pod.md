# O8: `drain` took the last decode pod while a scheduler was frozen

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** It exited with 0, and the other scheduler's streams had nowhere to go.

**Cause.** Only one scheduler was asked about a region's pods, and an empty list was taken for "not the last".

**Fix.** Another scheduler is asked if the first is silent, which also mends `status`. `drain` goes ahead only if it
sees another decode pod, or scheduler, that serves. Two drains at once each saw the other's node, and took both. So each
first marks its own node as leaving, and counts only nodes that answer and have no such mark.

**Test.** `tests/dashboard/test_drain_checks.py::test_a_pod_is_drained_only_if_another_is_seen_to_serve`,
`tests/dashboard/test_drain_checks.py::test_two_drains_at_once_do_not_take_the_last_two`.
`drain_takes_last_decode_pod` now exits with 0.

**Cost.** While no scheduler answers, any pod needs `--force`. Of two drains at once, both may refuse. `drain` must
reach the HTTP port of a node that stays.
