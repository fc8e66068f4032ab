# `/tokenize` with no key listed private models

**Status:** fixed

**Found by:** a model that tested the clients and tenants on a live cluster.

**How it showed.** The `404` for an unknown model named every model, adapter and alias. `/v1/models` also named an alias's targets and an adapter's parent outside a tenant's `models`.

**Cause.** A caller with no tenant was taken for one that may see all.

**Fix.** Neither answer has a name that its caller may not list. `/tokenize` still needs no key, so a name that is guessed right is confirmed.

**Test.** `test_no_caller_is_told_a_name_outside_its_models` in `tests/api/test_gateways.py`.

**Cost.** None.
