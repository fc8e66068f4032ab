# `tool_choice` with no tools was refused

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** Responses and Messages answered `400` to `tools: []` with `tool_choice: auto`.

**Cause.** The choice was passed to the engine's chat route, which refuses it.

**Fix.** A choice that asks for nothing is left out when there are no tools.

**Test.** `tests/engine/vllm/test_dialects.py`.

**Cost.** None.
