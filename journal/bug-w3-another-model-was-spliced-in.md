# W3: An engine that came back with another model went on serving

**Status:** partly fixed

**How it showed.** 376 of an open reply's 400 tokens were another model's, and new requests got that model under the
fleet's name.

**Cause.** A pod adopted whatever its engine listed.

**Fix.** After every failure a pod identifies its engine: what it was started with, its logprobs for a fixed prompt, its
defaults for sampling, and its vocabulary against the fleet's. No first token is used until it has. Schedulers keep to
the model that has been served for longest, and each offer carries that model and its age, so the memory survives
restarts. A pod that differs gets no work, and `status` says why.

Behind a proxy an engine can be replaced with no failed health check. So it is also identified again after the proxy's
own `502`, `503` or `504`, and when the start time in its metrics changes, which takes up to 2 s to notice.

The logprobs may differ by 0.3 on average, so a light fine-tune at the same path can pass for the original. A tighter
limit would shut out good engines for their rounding, and no route shows the weights.

**Test.** `tests/engine/vllm/test_one_model.py`, in which `test_a_light_fine_tune_at_the_same_path_serves_nothing` is
expected to fail. The review's `engine_with_another_model_is_spliced_in` now exits with 0.

**Cost.** Engines must be started with the same `--model`, and the model changes only when all pods and schedulers stop
together. A scheduler makes no offer for 0.4 s after it first hears of an engine. Each status and offer has about 400
more bytes. vLLM compiles some code when it is first asked for logprobs, which took over 9 s on a busy CPU. `up` said
`Serving` meanwhile, and requests got `503`. It now waits for its pods, for up to 2 minutes
(`tests/cluster/test_without_the_lab.py::test_it_serves_from_a_running_engine_and_then_from_one_that_replaces_it`).

**Known issue.** Give each version of a model its own path, and each version of an adapter its own name: a light
fine-tune at the same path, or another adapter under the same name, is taken for the original, as is any engine for
up to 2 s if a proxy swaps it in without one failed call.
