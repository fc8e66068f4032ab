# A chat with no tools skips the engine's tool parser

**Status:** open

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** With `--tool-call-parser=qwen3_coder` and no reasoning parser, the model wrote a call's markup in a chat with no tools. vLLM dropped that text, and we gave it. The tokens and the bill were the same.

**Cause.** Such a chat is not passed through, and some of vLLM's tool parsers run even at `tool_choice: none`.

**Fix.** None yet. No route says which parsers do that. A probe would have to force a call's markup, which differs for each parser.

**What failed, or was rejected.** To pass every chat through on an engine with any tool parser would stop all their streams from moving or continuing.

**Test.** `tests/real/test_lenient_engines.py`, where it is expected to fail.

**Cost.** None.
