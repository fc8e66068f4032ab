# Loosely typed values were refused

**Status:** fixed

**Found by:** a model that compared the API with vLLM's

**How it showed.** Eighteen bodies that vLLM serves got `400`, such as one with `max_tokens` as a string.

**Cause.** Types were checked strictly, and some values that ask for nothing were not listed.

**Fix.** Values are converted as vLLM converts them, by the front and the client too. `prompt_cache_breakpoint` asks for control of the cache, which would be ignored, so it is still refused by name.

**Test.** `tests/api/test_harmless_forms.py`.

**Cost.** None.
