# U6: Extreme seeds with several choices, and min_tokens past the window

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** `seed: -2, n: 2` gave a random second choice, the largest seed failed after the first, and
`min_tokens` was lowered in silence.

**Cause.** Each choice is a request with the next seed, which vLLM's API may not take. `min_tokens` was cut to the room
that was left.

**Fix.** Such a seed gets `400`, by name. `min_tokens` goes to the engine as it came, and the engine refuses it.

**Test.** `tests/engine/vllm/test_edges.py::test_choices_whose_seeds_the_engine_would_not_take_are_refused` and
`test_min_tokens_beyond_the_window_is_refused_and_not_lowered`. The review's `options_at_their_edges_differ` now exits
with 0.

**Cost.** A few seeds that vLLM takes with `n` are refused.
