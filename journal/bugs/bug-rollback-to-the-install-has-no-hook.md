# A rollback to the first revision did not publish first

**Status:** fixed

**Found by:** a model that read the code and the manual (R8)

**How it showed.** By reading: a rollback could leave a failed upgrade's tenants in force.

**Cause.** Helm runs the hooks of the revision that it returns to, and an install had none.

**Fix.** Every revision has the hook.

**Test.** `tests/kubernetes/test_chart.py`, which needs `make test-kubernetes`.

**Cost.** None.
