# A dead machine blocked every upgrade of the engines

**Status:** fixed

**Found by:** a model that tested real deployments (R4)

**How it showed.** Helm succeeded, and no engine was replaced.

**Cause.** A roll waited for every listed pod to serve.

**Fix.** A pod that is still listed after its grace period counts as gone, in the one place where pods are listed. The period is timed by our own clock.

**Test.** `tests/providers/test_kubernetes.py`.

**Cost.** None.
