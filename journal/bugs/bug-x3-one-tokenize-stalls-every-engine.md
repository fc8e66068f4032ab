# X3: One long text stalled every engine

**Status:** given up

**Found by:** the outside review of 0.2.0

**How it showed.** One `/tokenize` of 4 MB, with no key, held up every chat for 30 s. A tenant could do the same.

**Cause.** An engine renders on one thread. The body was sent to another pod after 0.5 s, again and again, and the
caller was slowed only afterwards.

**Fix.** With no key, a body for an engine may have 64 KiB. A text of over 512,000 tokens is refused by the scheduler's
own tokenizer. The wait before another pod is asked grows with the body. One tenant's long bodies may occupy half of the
pods, which its name picks so that all schedulers agree. Other bodies avoid those, and a body counts until the engine has answered, even if its deadline has passed.

**Test.**
`tests/engine/vllm/test_what_engines_are_sent.py::test_a_text_that_would_hold_an_engine_for_seconds_is_refused_here` and
the two after it. `keyless_tokenize_stops_every_chat` now exits with 0: the slowest chat takes 0.18 s.
`test_a_tenants_long_texts_leave_an_engine_free_whichever_schedulers_it_uses` is beside them, and
`test_a_fleet_of_one_engine_renders_a_short_text_while_it_has_a_long_one` is expected to fail.

**Cost.** A frozen pod delays a text of 100 KB by 1 s, where it was 0.5 s. With several tenants, one's bodies over 16
KiB are rendered by half of the pods. Another scheduler's text that meets one waits 0.5 s, and then goes to another pod.
With one engine no fix is possible here: vLLM renders on one thread and cannot be interrupted, a text that is cut up
tokenises differently, and refusing long texts would refuse prompts that fit the window. A second attempt found the
cure in the engine's flags, which a pod cannot set. Beside a text of 2.2 MB, a short one waited 2.2 s, and with `--renderer-num-workers=2` at most
0.45 s, on one core. Each scheduler sends a lone engine one long body of a tenant at a time, so it needs more workers than there are schedulers.
More workers have more word caches, which brings back part of [X20](bug-x20-small-tenants-rates-salts-and-memory.md).

**Later.** A lone engine that tenants share is sent at most 8 bytes for each token of its window, or 200 KB if that is more. To refuse all that takes over 0.2 s would refuse prompts that fit.

**Known issue.** With a fleet of one real engine, a tenant's longest text can delay other tenants' text prompts by about a second for each 128,000 tokens of the window, unless the engine has more `--renderer-num-workers` than there are schedulers; prompts given as token ids do not wait.

**Given up.** Three attempts are above. What is left is the time that the engine's one thread takes over a prompt that fits its window. Only refusing such prompts would remove it.

## The exact conditions of the limit

**With only one real engine, one tenant's long text delays other tenants' text prompts.** The longest that is allowed takes about a second for each 128,000 tokens of the window. Give the engine more `--renderer-num-workers` than there are schedulers. Prompts that are sent as token ids do not wait. *Why:* vLLM tokenises one text at a time by default.
