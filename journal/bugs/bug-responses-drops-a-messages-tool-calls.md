# Responses dropped a message's `tool_calls`

**Status:** fixed

**Found by:** a model that tested the clients and connectors on real vLLM

**How it showed.** A chat's history, given as `input`, was answered from a prompt with a result and no call.

**Cause.** A message's unknown keys were skipped.

**Fix.** A chat's keys for calls are refused by name, as vLLM refuses them.

**Test.** `tests/api/test_dialects.py`.

**Cost.** None.
