# A whole tool call in plain JSON was reported as cut

**Status:** fixed. No release had it.

**Found by:** a model that tested the fix for cut tool calls on real vLLM, with the `xlam` parser.

**How it showed.** After a stop sequence, Messages said `stop_sequence` for a whole call that had no arguments, an escape, the number `1.50`, its name last, or a fence.

**Cause.** With no known marker, a call counted as whole only if the model's text ended with the parser's own spelling of its arguments.

**Fix.** The arguments are read from the model's text, and compared as values. Only the call's other members and closing brackets may follow them. They have as many braces as the parser's, which says where they begin.

**What was rejected.** Trying to decode at every brace takes quadratic time on a deeply nested reply.

**Cost.** One more decoding of the last call's arguments, only for a reply that a stop sequence ends.

**Test:** the cases "in plain JSON" of `tests/engine/vllm/test_dialects.py`.

**Later.** A second model found three more forms, which are mended: words after a fence, a number among the later members, and `arguments` that the model writes as a JSON string. Such a string is read only if it follows that key and is closed.
