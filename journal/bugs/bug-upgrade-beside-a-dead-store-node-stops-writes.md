# An upgrade beside a dead store node stopped the store

**Status:** fixed

**Found by:** a model that tested real deployments (R1)

**How it showed.** With `store-0` dead, Kubernetes deleted `store-2`, and no write succeeded afterwards.

**Cause.** A `Parallel` StatefulSet rolls from its last node, whatever the state of the others.

**Fix.** The chart refuses an upgrade that would restart a ready store node while an earlier one is not ready. Other upgrades, such as of the tenants, go ahead.

**What failed, or was rejected.** A hook that requires every store node would also block the revoking of a key.

**Test.** `tests/kubernetes/test_chart.py`, which needs `make test-kubernetes`.

**Cost.** None.
