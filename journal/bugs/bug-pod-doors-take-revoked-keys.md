# Pods took keys that a command had revoked

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** With `pod_doors`, a pod served a key for good after `tenants revoke`.

**Cause.** Only schedulers followed the tenants' records.

**Fix.** Rule 6. Such a pod follows them too, and must confirm each edit.

**Test.** `tests/cluster/tenants/test_tenant_commands.py::test_pods_refuse_a_revoked_key_and_no_name_passes_between_the_file_and_a_command`.

**Cost.** Such a pod polls the store and two schedulers each second.
