# Bodies that vLLM reads were called bad JSON

**Status:** fixed

**Found by:** a model that compared the API with vLLM's

**How it showed.** A byte-order mark, UTF-16, `NaN` in `metadata` or half of a surrogate pair in `user` got `400`.

**Cause.** Our parser takes only strict JSON in UTF-8, and vLLM uses Python's.

**Fix.** What ours refuses goes to Python's. A value that is not JSON cannot be passed on to a pod, and to make it null would change a prompt in silence. So outside labels it gets a `400` that names its field, as the manual says. That covers the script's `Infinity` in a tool.

**Test.** `tests/api/test_harmless_forms.py`.

**Cost.** A bad body is parsed twice.
