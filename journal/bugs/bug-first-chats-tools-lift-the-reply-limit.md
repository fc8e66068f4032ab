# The first chat's tools lifted the model's limit on a reply

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** After one chat with long tools, a greeting got 2,024 tokens where vLLM gives 512.

**Cause.** The limit was learned with the first chat's tools, which left less room than the limit.

**Fix.** It is learned from a bare greeting.

**Test.** `tests/engine/vllm/test_rendering.py::test_the_first_chats_tools_do_not_hide_the_models_limit_on_a_reply`.

**Cost.** One more call to `/tokenize` for each start of an engine.
