# `truncate_prompt_tokens: -1` cut a prompt that fitted

**Status:** fixed

**Found by:** a model that tested the clients and connectors on real vLLM

**How it showed.** A prompt of 323 tokens was cut to one when `max_tokens` equalled the window. vLLM keeps all of it.

**Cause.** Room was left for all of `max_tokens`.

**Fix.** As in vLLM, room is left for one token, and the limit is lowered instead.

**Test.** `tests/api/test_options.py`, whose case had the old belief.

**Cost.** None.
