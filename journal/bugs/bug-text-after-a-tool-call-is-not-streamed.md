# Text after a tool call was held back until the reply ended

**Status:** fixed

**Found by:** a model that tested the clients and connectors on real vLLM

**How it showed.** In Messages and Responses, all the text that followed a call came in one piece at the end.

**Cause.** A call counted as open until the next one began, since a parser may put text between the pieces of its arguments.

**Fix.** A call also ends once its arguments are a whole JSON object.

**Test.** `tests/engine/vllm/test_dialects.py::test_text_that_follows_a_whole_call_is_sent_at_once`.

**Cost.** None.
