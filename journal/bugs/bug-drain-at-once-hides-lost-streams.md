# `drain --within 0` hid the streams that it cut

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** It exited with 0, and all four of the pod's streams failed.

**Cause.** It first counted them when the pod was dead.

**Fix.** Rule 6. It counts them before it begins, too.

**Test.** `tests/dashboard/test_commands.py::test_a_pods_drain_counts_the_streams_that_it_cuts_at_once_and_waits_for_no_idle_pod`.

**Cost.** None.
