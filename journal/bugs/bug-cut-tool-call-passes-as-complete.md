# A tool call that the limit cut passed as complete

**Status:** fixed

**Found by:** a model that tested the clients, on vLLM

**How it showed.** Responses said `completed`, and Messages `tool_use`, for a call that lacked an argument.

**Cause.** Unstreamed, vLLM says `tool_calls` even at the limit.

**Fix.** The pod reports `length` if such a choice has all its tokens and the last is no EOS. No route lists those tokens, so the engine is made to say that one, and its `finish_reason` tells.

**Test.** `tests/engine/vllm/test_true_replies.py::test_an_unstreamed_tool_call_that_the_limit_cut_says_so`.

**Cost.** One more one-token call for such a reply.
