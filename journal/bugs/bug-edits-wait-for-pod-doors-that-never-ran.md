# With `pod_doors`, every edit waited for pods that never ran

**Status:** fixed

**Found by:** a model that tested the fixes of the commands

**How it showed.** With pods of other names than the fleet file implies, `tenants add` and `revoke` exited with 1 on a healthy cluster.

**Cause.** The command expected the placeholders that are made from the fleet file.

**Fix.** Rule 6. Once the schedulers have confirmed a change, the command asks each of them for its pods, and then asks those. A pod takes keys only on a 5 s lease, which it renews while it is registered. That is shorter than a scheduler lists a silent pod. After a lapse, the pod catches up before it answers.

The first fix asked only the pods that were listed as the command began, so a pod that woke took a revoked key. The second took half a second of silence to mean that there were no newer settings, which failed on a crowded machine. The pod now asks its registrar for their serial.

**Test.** The three tests of pod doors in `tests/cluster/test_without_up.py`.

**Cost.** A pod door that reaches no scheduler answers `503`.
