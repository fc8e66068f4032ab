# A truncated prompt of ids was echoed in part

**Status:** fixed

**Found by:** a model that tested the clients and connectors on real vLLM

**How it showed.** With `echo` and `truncate_prompt_tokens`, vLLM repeated the whole prompt, and we only what was kept.

**Cause.** The echo was made after the truncation.

**Fix.** It is made before, as it is for a text.

**What failed, or was rejected.** With `return_token_ids`, vLLM echoes ids and no text. We never return a prompt's ids, so to leave out the text too would ignore `echo`, and change what programs get today. The manual says so.

**Test.** `tests/api/test_options.py::test_a_truncated_prompt_of_ids_is_echoed_whole`.

**Cost.** None.
