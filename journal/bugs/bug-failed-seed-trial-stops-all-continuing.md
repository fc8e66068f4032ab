# A failed trial of seeds stopped all continuing

**Status:** fixed before it was released

**Found by:** a model that tested the changes to engines' identity, on vLLM

**How it showed.** Engines in float32 with `--use-fp64-gumbel` continued no reply, not even a sampled one or a greedy one with `continue`.

**Cause.** One ability stood for two things: to take delivered tokens, and to go on exactly as if undisturbed.

**Fix.** An engine that can do only the first has the ability `resamples`, and an offer says whether its reply may differ. Release 0.4.0 ignores both. To report that such an engine does not repeat itself would have cost the whole model its exact resumes.

**Test.** `tests/engine/vllm/test_continuing.py::test_a_reply_that_may_differ_is_continued_on_repeating_engines_that_lack_proof`.

**Cost.** One more field in an offer.
