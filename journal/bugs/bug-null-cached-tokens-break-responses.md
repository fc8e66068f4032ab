# Null counts broke typed clients of Responses

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** Without `--enable-prompt-tokens-details`, every response had `cached_tokens: null`.

**Cause.** An unknown count was written as null, where the schema has an integer.

**Fix.** Its group of details is left out. A zero would be untrue.

**Test.** `tests/engine/vllm/test_dialects.py`.

**Cost.** None.
