# A schema that refers to itself was refused

**Status:** fixed

**Found by:** a model that compared the API with vLLM's

**How it showed.** A `$ref` to the schema's own `$id`, or one in an example, got `400`.

**Cause.** Every `$ref` with a colon or a slash was taken for one that an engine might fetch.

**Fix.** `api/options/schemas.py` knows the root's `$id`, and tells keywords from names and data. If any pointer leads into data, all data is checked too.

**Test.** `tests/api/test_harmless_forms.py`.

**Cost.** None.
