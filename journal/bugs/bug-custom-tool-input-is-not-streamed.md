# A stream looked dead while a custom tool's input was made

**Status:** fixed

**Found by:** a model that tested the everyday use of a gateway

**How it showed.** The stream had 7 events, where vLLM's has 501.

**Cause.** The input is known only once its JSON is whole, and only comments were sent meanwhile.

**Fix.** Each step sends an empty delta, and the last has the input, as the manual now says.

**Test.** `tests/engine/vllm/test_dialects.py`.

**Cost.** None.
