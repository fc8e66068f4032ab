# A chat with no tools skipped the engine's tool parser

**Status:** fixed

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** With `--tool-call-parser=qwen3_coder` and no reasoning parser, the model wrote a call's markup in a chat with no tools. vLLM dropped that text, and we gave it. The tokens and the bill were the same.

**Cause.** Such a chat was not passed through, and some of vLLM's tool parsers run even at `tool_choice: none`.

**Fix.** The model's record has the parser's name, and a pod reports whether it is of that kind. Every chat is then passed through, as with a reasoning parser. A test compares our list of those parsers with vLLM's classes. If no pod can see the flag, this is [K2](bug-engine-with-other-parsers-serves.md).

**What failed, or was rejected.** To pass every chat through on an engine with any tool parser would have that cost where it buys nothing.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_a_chat_with_no_tools_goes_through_a_tool_parser_that_reads_every_chat`, and `tests/real/test_lenient_engines.py`.

**Cost.** With such a parser, chats no longer move off a draining pod, and after a failure they are made again, which half precision can end with `resume_mismatch`. Format: `ServedModel` gains a last field.
