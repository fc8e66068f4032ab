# X15: The cluster's first API key could not be revoked

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** By hand: whatever was published, the key in `cluster.json` worked.

**Cause.** Every node added it to the first tenant.

**Fix.** `has_cluster_key = false` on that tenant revokes it, like any other key. The operator's key and the dashboard's
are not tenants' keys: they still change only with the secret.

**Test.** `tests/cluster/test_following_settings.py::test_the_clusters_own_key_can_be_revoked`,
`tests/cluster/test_publishing.py::test_a_publisher_whose_clock_is_behind_revokes_a_key_after_the_store_is_restored`.
The review has no script for it.

**Cost.** A new key in the fleet file. `chat`, `bench --cluster` and the dashboard's chat use the cluster's key, and get
`401` once it is revoked.
