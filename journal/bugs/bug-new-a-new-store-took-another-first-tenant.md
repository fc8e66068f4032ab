# New: After the store was made anew, `publish` took another first tenant

**Status:** fixed

**Found by:** an independent tester

**How it showed.** The store was wiped under running nodes, and a file with its two tenants swapped was published. In 2 runs of 5 it was accepted, and the cluster's own key could then read the other tenant's records.

**Cause.** With no settings in the store, the file was compared with itself. Schedulers put theirs back, but only once the table exists, and nothing was sure to make it.

**Fix.** If a store with neither fleet nor settings lists a scheduler, `publish` makes the table and waits for them. A store that [lists none, which is a known issue,](bug-new-publish-stopped-every-scheduler.md) cannot tell.

**Test.** `tests/cluster/test_publishing.py::test_a_store_that_has_lost_the_settings_does_not_let_another_tenant_be_first`.

**Cost.** Such a publication takes a few seconds more, and `--check` may make the empty table. If that scheduler is dead, `publish` gives up after a minute, names it, and needs `--force`.
