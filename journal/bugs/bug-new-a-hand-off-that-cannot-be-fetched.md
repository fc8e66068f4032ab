# New: A hand-off that could not be fetched was tried seven times, and the request failed

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** With one engine's NIXL port cut off, 6 of 12 long prompts ended with `engine_error` after 49 s. The decode
engine alone served them in 0.6 s.

**Cause.** The failed fetch counted as any failure of the decode engine, and each new attempt had the same plan.

**Fix.** If an engine that is alive answers 500 to a call with a hand-off, before any token, the pod has it compute the prompt.
A tester of this fix found that a streamed chat's opening event came first and ruled that out, so it now waits for the first token.

**Test.** `tests/engine/vllm/test_passthrough.py::test_a_streamed_chat_outlives_a_fetch_that_fails_after_its_opening`, and
`tests/engine/vllm/test_real_engine_paths.py::test_an_engine_that_cannot_fetch_a_hand_off_computes_the_prompt`.

**Cost.** The planner is not told, so while the fault lasts each such request first waits for its fetch to fail, and is
prefilled twice. The pod logs a warning for each.
