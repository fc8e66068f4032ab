# W1: A greedy reply that failed over lost the model's default penalty

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With a presence penalty in the model's own config, a greedy reply failed over and completed with 158
of 200 tokens wrong.

**Cause.** It was continued by making the delivered tokens part of the prompt, and penalties count only the reply. A
sibling: a pod keeps a stopped reply under its request's id, so a scheduler that asked for lost tokens could be sent
another attempt's, and joined them on by position alone.

**Fix.** Every reply on a real engine is made again from its start and compared. A pod replays the attempt that is asked
for. A real engine's replay always comes from the first token, and is refused unless it agrees with all that was
delivered. A resume's own tokens are no longer taken on trust in place of the attempt's.

**Test.**
`tests/engine/vllm/test_attempts_kept_apart.py::test_a_greedy_reply_survives_engines_that_treat_a_reply_and_a_prompt_differently`,
and the two tests of replays beside it. The review's `greedy_failover_forgets_default_penalty` now exits with 0.

**Cost.** As for [W2](bug-w2-greedy-failover-in-bfloat16.md). The wire version is now 3, since an offer's context means
something else.
