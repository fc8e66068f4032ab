# `drain` and `roll` took the last node of a geography

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** Both exited with 0, while a bound tenant's streams failed and its requests got `503` or `421`.

**Cause.** Any pod of the model, or any scheduler, passed for an heir.

**Fix.** They ask the schedulers for tenants' geographies and for recent needs, and each of those must keep a node.

**Test.** `tests/dashboard/test_drain_checks.py::test_the_last_node_that_a_bound_tenant_can_use_is_not_drained`.

**Cost.** Such a drain or roll needs `--force`, even if the tenant never calls that model. Schedulers of 0.4.0 do not answer, and then only the fleet file's tenants count.
