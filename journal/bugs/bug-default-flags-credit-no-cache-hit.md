# With vLLM's default flags, no cache hit was credited

**Status:** fixed

**Found by:** a model that tested the plugin, on vLLM

**How it showed.** The engine found 1,152 of 1,201 tokens in its cache, and the usage had `cached_tokens: null`.

**Cause.** Without `--enable-prompt-tokens-details`, vLLM's answers leave the hit out.

**Fix.** The plugin puts the hit in every answer to a pod. On a stock engine, the pod reads the engine's counters of prompt tokens and cached tokens before a call and at its first token. The difference is the request's hit if no other prompt longer than a block was counted meanwhile.

**Test.** `tests/engine/vllm/test_counted_hits.py::test_none_is_credited_with_the_hit_of_another`, `tests/engine/vllm/test_moves.py::test_a_hit_is_credited_though_the_engine_reports_none`, and `tests/real/test_door.py::test_only_a_caller_that_asks_is_told_the_hit_of_an_unstreamed_reply`.

**Cost.** On a stock engine without the flag, a prompt longer than a block waits for two small scrapes before its first token. A pod does that for one request at a time.

**Later.** The counters cannot divide the hits of prompts that are prefilled together: with eight clients, 57 of 104 were unknown. We had taken it that no route shows a hit without the flag, which was wrong. vLLM's Responses route always does, and takes token ids as the chat route does. So on such an engine each prompt is first prefilled there, by a one-token request. An examination checks that the route finds a cached prompt, and keeps salts apart. On vLLM, eight clients now had 24 exact hits of 24 (`tests/real/test_default_flags.py`). It costs each prompt that is longer than a block one more call and one more step, in place of the two scrapes. To prefill one prompt at a time was rejected, since that would bound an engine at one request a step.

**Images and ranks.** That route cannot name a data-parallel rank, or an image by token ids. There the counters remain, which have one sum of hits. KV events name the blocks that were stored and evicted, but not by which request. So we went back to the option that we had rejected, for those prompts only: each is prefilled alone. Every other call of that pod waits from the first scrape to the second, for at most 10 s. On vLLM with two ranks, eight clients had 24 exact hits of 24. It bounds such a rank at one prompt for each step and two scrapes. With two API servers a scrape took 16 ms, so that is under 20 prompts a second. The flag and the plugin both remove that cost.

**What is left.** If another client of the engine sends a prompt meanwhile, the one sum cannot be divided, and the hit stays unknown.
