# A dead machine's engine was never replaced

**Status:** fixed

**Found by:** a model that tested real deployments

**How it showed.** At `pods.max`, a pod stayed `Terminating`, and no successor was made.

**Cause.** No kubelet confirms such a deletion, and every listed pod used the quota.

**Fix.** A pod that is still listed after its grace period counts as gone, in the one place where pods are listed. The period is timed by our own clock.

**Test.** `tests/providers/test_kubernetes.py`.

**Cost.** None.
