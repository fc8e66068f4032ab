# Rival publications lost a binding

**Status:** fixed

**Found by:** a model that read the order of publications.

**How it showed.** Two publications in no known order were merged towards refusing a key, but `geos`, `models` and `may_act_for` came from one of them.

**Cause.** `with_common_keys` looked only at keys.

**Fix.** The merge allows what both do. A tenant whose lists have nothing in common has no keys until the next publication.

**Test.** `test_rival_publications_allow_a_tenant_only_what_both_do` in `tests/cluster/tenants/test_tenant_ids.py`.

**Cost.** None while the order is known.
