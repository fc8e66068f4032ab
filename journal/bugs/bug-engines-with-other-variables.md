# Engines with other variables passed as one model

**Status:** fixed

**Found by:** a model that tested the plugin, on vLLM

**How it showed.** One engine had `VLLM_ENFORCE_STRICT_TOOL_CALLING=0`. Of 24 equal greedy chats with tools, 12 got each engine's reply.

**Cause.** A pod read a process's flags but not its environment.

**Fix.** [Everything about an engine is its identity, unless it is known to be harmless](../everything-but-the-harmless.md).

**Test.** `tests/engine/vllm/test_unlisted_settings.py::test_a_server_on_this_machine_shows_its_variables`.

**Cost.** None is known. An engine whose settings are hidden can still differ in this way: [a probe for it did harm](bug-probe-makes-schemas-be-ignored.md).
