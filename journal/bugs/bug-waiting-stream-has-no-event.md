# A waiting stream had no event

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** During a prefill of 40 s, Messages and Responses sent only comments, which some clients do not count.

**Cause.** The opening waited for the first token, and a keep-alive was only a comment.

**Fix.** After each 5 s with no token, those two send their empty event, and the opening with the first. Chats and completions have no such event, vLLM sends nothing there either, and a benchmark would time an empty chunk as the first token.

**Test.** `tests/api/test_harmless_forms.py`.

**Cost.** One small event in 5 s.
