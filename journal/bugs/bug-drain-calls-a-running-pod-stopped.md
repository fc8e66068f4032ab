# `drain` called a running pod stopped

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** Just after a region's scheduler was drained, its pod "is not running".

**Cause.** Only schedulers list pods, and this one had yet to find another.

**Fix.** Rule 4. While a scheduler is down, `drain` waits 20 s for the pod to be listed, and then says that it cannot tell. A pod that still answers has not stopped.

**Test.** `tests/dashboard/test_drain_checks.py::test_a_pod_that_is_between_two_schedulers_is_not_called_stopped`.

**Cost.** A mistyped name then takes 20 s to fail.
