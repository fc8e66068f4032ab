# A9: A sampled stream with no seed died with its engine

**Status:** partly fixed

**How it showed.** In bfloat16, the default kind of request ended with `resume_mismatch` when its engine or pod was
killed.

**Cause.** We invented a seed, and then insisted on it.

**Fix.** The reply is still made again first, so an engine that repeats itself gives the same sample. If that differs,
and the first attempt is gone or stays silent, plain sampling goes on from the last delivered token with a new seed, and
does so again if that attempt never begins. A resume never does, since its client may have had later tokens. The model's defaults count, and only vLLM's
`/v1/completions/render` shows them. Without that route we continue only a request that states every setting. Reading
`generation_config.json` would miss `--override-generation-config`, and a probe could miss a small penalty, so both
could give wrong answers.

**Test.** `tests/engine/vllm/test_unseeded_replies.py::test_each_token_follows_from_exactly_those_before_it`;
`test_a_default_request_outlives_an_engine_that_does_not_show_its_defaults` is expected to fail. The review's
`sampled_stream_dies_with_its_engine` now exits with 0.

**Cost.** The pause includes making the reply again as far as its first difference.

**Known issue.** On an engine that does not repeat itself, a sampled stream with no seed still ends with
`resume_mismatch` when its engine is lost, if it has been resumed or vLLM runs without `--enable-scale-out`.
