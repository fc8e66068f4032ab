# W3: An engine that came back with another model went on serving

**Status:** fixed

**How it showed.** 376 of an open reply's 400 tokens were another model's, and new requests got that model under the
fleet's name.

**Cause.** A pod adopted whatever its engine listed.

**Fix.** After every failure a pod identifies its engine: what it was started with, its logprobs for a fixed prompt, its
defaults for sampling, and its vocabulary against the fleet's. No first token is used until it has. Schedulers keep to
the model that has been served for longest, and each offer carries that model and its age, so the memory survives
restarts. A pod that differs gets no work, and `status` says why. The logprobs may differ by 0.3 on average, so a light
fine-tune at the same path can pass for the original.

**Test.** `tests/engine/vllm/test_one_model.py`. The review's `engine_with_another_model_is_spliced_in` now exits with
0.

**Cost.** Engines must be started with the same `--model`, and the model changes only when all pods and schedulers stop
together. A scheduler makes no offer for 0.4 s after it first hears of an engine. Each status and offer has about 400
more bytes. A pod opens only after three more calls to its engine. That may be why
`tests/real/test_drop_in.py::test_a_burst_is_served_whole`, run alone straight after `up`, got `503` for every request
on a busy machine. It has not been traced.
