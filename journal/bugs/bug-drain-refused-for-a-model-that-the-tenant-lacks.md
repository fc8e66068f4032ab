# `drain` and `roll` refused for a bound tenant that could not call the pod's model

**Status:** fixed. No release had it.

**Found by:** a model that tested [the check of a geography's last node](bug-drain-took-a-geographys-last-node.md) on real processes.

**How it showed.** A tenant bound to `eu` could name only `b`. Both commands refused to take the one pod of `a` in `eu`.

**Cause.** Each tenant's geographies were crossed with every model.

**Fix.** Schedulers report each bound tenant's `models` with its `geos`. Only the models behind those names, aliases and adapters count.

**Cost.** None that was measured. A tenant with no `models` still counts for every model.

**Test:** `tests/dashboard/test_drain_checks.py::test_a_bound_tenant_needs_only_the_models_that_it_may_name`.
