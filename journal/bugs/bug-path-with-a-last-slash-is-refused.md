# A path with a last slash got 404

**Status:** fixed

**Found by:** a model that compared the API with vLLM's

**How it showed.** So did one in absolute form, or with an escape.

**Cause.** The scheduler, the front and the client looked up the raw path.

**Fix.** All three use its plain form. `/admin` and `/metrics` keep one spelling, or another would pass the proxies that block them.

**Test.** `tests/api/test_harmless_forms.py`.

**Cost.** None.
