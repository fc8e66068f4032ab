# The roll from 0.4.0 restarted a bound tenant's only pod

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** `roll` exited with 0 without `--force`, and the tenant got `503` while the pod restarted.

**Cause.** Schedulers of 0.4.0 name no bindings, which passed for there being none. Schedulers are rolled last.

**Fix.** If a scheduler does not say, `drain` and `roll` list the tenants through it.

**Test.** `tests/dashboard/test_drain_checks.py`.

**Cost.** One listing of all tenants for each check, while a scheduler runs 0.4.0.

**What is left.** Those schedulers do not report recent requests either, so a need for a large pod, or a geography that only a request names, is not guarded until they are rolled.
