# New: With no generation prompt, a reply's role was not vLLM's

**Status:** fixed

**Found by:** a reading of vLLM's source

**How it showed.** With `add_generation_prompt: false` and a last message that was not the assistant's, the reply's role was `assistant`. vLLM gives the last
message's, since the reply goes on with that message.

**Cause.** The role was a constant. For a passthrough the engine is sent placeholder messages, which end with the assistant's.

**Fix.** The scheduler writes the last message's role in that case, in every choice, streamed or not.

**Test.** `tests/engine/vllm/test_passthrough.py::test_with_no_generation_prompt_a_reply_has_the_last_messages_role`.

**Cost.** None.
