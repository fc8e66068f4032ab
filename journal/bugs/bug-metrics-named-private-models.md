# Metrics named private models to anybody

**Status:** fixed

**Found by:** a model that mended the same leak in `/tokenize`.

**How it showed.** `/metrics` needs no key, and labelled its samples with the names of models that only some tenants may see.

**Cause.** The rule for private names came later than the labels.

**Fix.** A scheduler labels a private model with a keyed digest of its name, unless the scrape has the dashboard's key or the operator's. A pod does not know the tenants, so its one label is that digest whenever the fleet has several models. To demand a key was rejected, since that would stop every scraper that follows the manual.

**Test.** `test_a_stranger_cannot_tell_a_private_model_from_none` in `tests/api/test_models.py`.

**Cost.** A query that selects such a model by name needs the key, or the pseudonym. A stranger can still count the models.
