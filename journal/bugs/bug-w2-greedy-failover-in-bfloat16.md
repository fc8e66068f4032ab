# W2: In bfloat16, a greedy reply that failed over ended with other tokens

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** 4 of 4 greedy replies completed with 64 to 125 of 200 tokens different from an undisturbed engine's.

**Cause.** A prefill rounds differently from the decode steps that it replaces, and nothing checked the rest of the
reply.

**Fix.** As for [W1](bug-w1-greedy-failover-forgot-the-penalty.md). A drain's hand-over with KV cache went too, since it
is not exact: vLLM caches only whole blocks, so the rest is prefilled, and the next engine takes the reply for a prompt.
A draining pod keeps its streams until it stops. The three tests of that hand-over now check that nothing is handed
over, and that the reply is exact.

**Test.**
`tests/engine/vllm/test_attempts_kept_apart.py::test_a_greedy_reply_survives_engines_that_treat_a_reply_and_a_prompt_differently`
and `test_a_greedy_reply_that_no_engine_repeats_ends_with_an_error`. The review's `greedy_failover_differs_in_bfloat16`
now exits with 0.

**Cost.** Measured on one CPU engine in bfloat16, with its pod killed under six greedy streams of 100 to 180 tokens,
three times, on a busy machine: 1 of 18 ended with `resume_mismatch`, against none in 0.2.0. The pause was 5.7 to 10.7 s
(median 8.2), against 0.5 to 1.4 s (0.9). Streams that ran alone were all repeated, 4 of 4. On this CPU only a batch of
one rounds differently, so expect far more errors on a GPU. For such streams the promises that a fault costs only time,
and that a stream survives its pod's death, preemption or drain, are broken: exactness comes first.
