# With `pod_doors`, every edit waited for pods that never ran

**Status:** partly fixed

**Found by:** a model that tested the fixes of the commands

**How it showed.** With pods of other names than the fleet file implies, `tenants add` and `revoke` exited with 1 on a healthy cluster.

**Cause.** The command expected the placeholders that are made from the fleet file.

**Fix.** It expects the pods that have an address, and have not left.

**Test.** `tests/cluster/test_without_up.py`.

**Cost.** A pod that nothing lists is not asked. Nor is any pod by `revoke --scheduler`, or a silent one by `publish`.
