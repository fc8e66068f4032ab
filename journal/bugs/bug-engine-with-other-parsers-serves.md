# Engines with different parsers served one model

**Status:** partly fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** Of 40 equal chats with a tool, 18 got the call's markup as text.

**Cause.** Nothing compared parsers.

**Fix.** [An identity covers all that can change a reply](../what-proves-an-engine.md). Two one-token chats show whether an engine parses reasoning and tool calls. Which parsers it has is read from its command line or its URL.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_an_engine_with_another_flag_that_no_answer_shows_is_refused`.

**Cost.** A new parser needs a new `revision`.

**Later.** A forced tool call told most parsers apart, but [it did harm](bug-probe-makes-schemas-be-ignored.md) and was removed.

**What was left.** Two engines whose flags are not known can have different parsers of one kind, and `status` calls them unproven. A grammar could force a text in every parser's format through them. That was not built: it takes hundreds of steps, and a grammar does not fix the text's tokens, on which parsers depend.

## The exact conditions of the limit

**An unproven engine can serve with another parser, other added tokens, or a setting that shows only beyond 1,024 tokens.** So can one with any small change, if a proxy swaps it in and it shows no start time. A chat with no tools can then also show a call's markup that its parser would drop. Run each agent beside its engine, or give its URL `model_dir` and `flag`. *Why:* No route names those settings, and no probe's logprobs depend on them.
