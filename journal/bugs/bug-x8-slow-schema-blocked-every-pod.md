# X8: One slow schema held up every pod

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A schema of 5 KB delayed every other new request by up to 38 s.

**Cause.** Its request kept the pod's lane, and on a CPU its turn, while the engine compiled it. It was then found
overdue, and took the next pod's.

**Fix.** A greedy one-token request goes first, with no turn, and leaves the grammar in the engine's cache. If that
takes over 0.1 s the lane is given up, and the pod tells the scheduler that the request is working but has no token yet.

**Test.**
`tests/engine/vllm/test_harmful_requests.py::test_a_grammar_that_is_slow_to_compile_holds_up_nobody_and_is_compiled_once`.
The review's `slow_schema_blocks_every_pod` now exits with 0.

**Cost.** One more engine step before the first token of each request with `tools`, `response_format` or
`structured_outputs`. Slow schemas still share the engine's compiler threads with other grammars, as they do without us.
