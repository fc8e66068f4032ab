# `/tokenize` with no key listed private models

**Status:** fixed

**Found by:** a model that tested the clients and tenants on a live cluster.

**How it showed.** The `404` for an unknown model named every model, adapter and alias. `/v1/models` also named an alias's targets and an adapter's parent outside a tenant's `models`.

**Cause.** A caller with no tenant was taken for one that may see all.

**Fix.** Neither answer has a name that its caller may not list.

**Test.** `test_no_caller_is_told_a_name_outside_its_models` in `tests/api/test_gateways.py`.

**Cost.** None.

**Later.** A name that was guessed right was still confirmed. Once any tenant has `models`, a caller with no key may now name only the first model, and only if every tenant may. Any other name gets the same `404` as one that does not exist. To ask for a key in every fleet would have broken routers and benchmarks that have no secrets to keep. A tool that tokenises for another model of such a fleet must now send a key. `test_a_stranger_cannot_tell_a_private_model_from_none` in `tests/api/test_models.py` shows it. `/metrics` needs no key either, and still labels its samples with base models' names.
