# The metrics counted a prompt at its grant, before its call was accepted

**Status:** fixed

**Found by:** a model's check of the promises, and a model that tested bills and outcomes

**How it showed.** A refused call added 300,000 to `vllm:prompt_tokens_total`. An accepted one made the queue time fall by
the machine's uptime for each prompt but the last (`several_prompts_make_queue_time_negative`).

**Cause.** The core's grant was counted as the acceptance, which a call with several prompts gets only once all are granted.

**Fix.** By the rule of [one state machine for each connection](../recording-before-telling.md), only a change of stage
writes those metrics. A first token or a cache hit that comes earlier is counted at acceptance.

**Test.** `tests/api/test_batches.py::test_each_prompt_adds_its_own_wait_to_the_queue_time` and
`test_one_prompt_that_is_refused_refuses_the_call_and_nothing_is_billed`.

**Cost.** None.
