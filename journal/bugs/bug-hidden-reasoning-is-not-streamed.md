# A reply with hidden reasoning was not streamed

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** Its first text came as it ended.

**Cause.** A pod sends deltas with their tokens, and these had none.

**Fix.** They [have tokens now](bug-hidden-reasoning-is-billed-as-nothing.md). Where the engine does the hiding, its silence is treated as an unstreamed reply's is. Without that, one such stream was begun seven times in virtual time.

**Test.** `tests/engine/vllm/test_true_replies.py::test_a_reply_with_hidden_reasoning_is_streamed`.

**Cost.** None beyond that fix's.
