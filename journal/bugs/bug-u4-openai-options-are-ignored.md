# U4: Some options were accepted and ignored

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** `moderation`, `prompt_cache_options` and `watermarking: false` got `200`, and did nothing.

**Cause.** Our lists were checked against vLLM's fields, but not the SDK's. `watermarking: false` was taken for a
default, which it is not.

**Fix.** The first two are refused by name, as are a part's `prompt_cache_breakpoint` and a message's `refusal`.
`watermarking: false` goes to the engine. A test holds the lists to the installed SDK's types.

**Test.** `tests/api/test_options.py` and
`tests/engine/vllm/test_what_engines_are_sent.py::test_a_wish_for_no_watermark_reaches_the_engine`.
`openai_options_are_ignored` now exits with 0.

**Cost.** `watermarking: false` makes a reply a passthrough.
