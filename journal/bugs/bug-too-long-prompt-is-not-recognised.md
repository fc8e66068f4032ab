# Clients did not recognise our error for a long prompt

**Status:** fixed

**Found by:** a model that tested the clients and connectors on real vLLM

**How it showed.** LiteLLM raised a plain `BadRequestError`, and so did not shorten the conversation.

**Cause.** Such clients match words, and not the code.

**Fix.** Every such error about a prompt ends with words that they look for, in the one place where errors are spelled.

**Test.** `tests/api/test_harmless_forms.py`.

**Cost.** None.
