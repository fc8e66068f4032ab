# A second `up` gave the cluster's key to another tenant

**Status:** fixed

**Found by:** a model that tested restarts

**How it showed.** A tenant was added at the top of the file. After the next `up`, the first key read that tenant's records, even if it had been revoked.

**Cause.** The key is the first tenant's, and only `publish` checked that the first stays first.

**Fix.** Rule 5. `up` refuses another first tenant, unless that one states `has_cluster_key`.

**Test.** `tests/cluster/test_up_again.py::test_the_clusters_own_key_goes_to_another_tenant_only_if_the_file_says_so`.

**Cost.** A state directory that is used again for other tenants needs that key in the file.
