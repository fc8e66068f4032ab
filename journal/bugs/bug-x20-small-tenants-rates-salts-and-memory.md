# X20: A small tenant's refusals, open routes, salts and memory limits

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** By reading, four things. Beside a flood a small tenant was refused 2% of the time. Other nodes' open
routes had no rate limit. A scheduler's quotas came to more than its container. Salts share a tokenizer's word cache.

**Cause.** A small tenant's request that was late became best effort, and so came behind the flood. Nothing counted the
second, or added up the third. The tokenizers cache every word: one that they have seen is 5 to 12 times as quick.

**Fix.** Beside a flood, a request is offered until its first token is due, and stays ordinary work when late: all are accepted, from
97.9%, and 98% are on time. Some of those are late, and the first second of a flood is as before. Callers with no key get 5% of any node's
time. All that a stream keeps is charged, and the containers are sized from the quotas and the kernel's socket buffers.
One upload had let those grow to 4 MB. They are now fixed at 128 KiB each way, and a connection that is dropped with
an unread answer is reset, so that the kernel forgets it. A caller that closed its own half and read nothing still left its answer
there, uncounted: 600 strangers left 600. Each port now keeps the latest 64 of those for 30 s, and resets the rest (`api/orphans.py`).
Review found that at other nodes a probe's or operator's first
request waited behind strangers if it took two reads, as any long one does with TLS. Its first eight reads no longer wait. Salts are not fixed. Neither library can turn its cache off, filling it with 300,000 words does not stop it
learning, and an instance for each salt takes 10 MB and half a second. `tokenizers` 1.0.1 ignores
`cache_capacity: 0` and refuses `dropout`. The lead is its pull request 2420, which would honour the first. fastokens turns its cache off
for a `dropout` of 1e-45, but may then skip a merge, and words just seen were still quicker (0.48 ms for 500, against 0.79).
On a new thread for each text, fastokens showed no difference (2.9 and 3.1 ms for 2,000 words). That was not kept: it holds the event loop for 2 ms,
only one domain has that library, and its source has a cache across threads too, so one instance cannot safely serve them all.

Real engines had the same fault across domains, since they tokenise all text: vLLM was quicker on words that it had seen in 18 trials of 18.
Its older library only ever caches the first 10,000 words, though. So before a pod sends its engine any text, it fills both of the engine's
caches with nonsense, and seen words were then quicker in 139 trials of 300. That cannot reach the caches of further API servers or renderer workers, which no request can choose
(with two workers, 20 of 30). Nor does it help with a tokenizer that caches whole texts, or evicts. Ours do not always give the engine's prompt, so they cannot stand in. A
tenant whose work is only deferred still counts as active, which cost another 0.1%, within the promise.

**Test.** `tests/scheduler/test_admission.py::test_a_small_tenant_is_served_while_a_large_one_floods_the_fleet`, which
now asks for its first limit of 95% on each of 64 seeds, and for 99% on average;
`tests/api/test_strangers.py::test_strangers_keep_to_their_share_of_the_cpu_and_delay_no_probe_or_operator`;
`tests/deploy/test_exposure.py`; `tests/api/test_kernel_buffers.py`.
`tests/engine/vllm/test_what_engines_are_sent.py::test_an_engines_tokenizer_remembers_no_word_of_any_tenant_even_after_a_restart`, and on vLLM
`tests/real/test_vllm_requests.py::test_an_engine_that_has_served_text_is_no_quicker_on_words_that_it_has_seen`.
Salts were fixed later, by [an encoder with no cache](../one-encoder-for-all-tenants.md).
The review has no script. On 64 seeds that the flood's test does not use, the small tenant had 100% and the flood
10.5%, against a floor of 10% and room for 11%. The flood had had 10.05%, since the planner kept best-effort work from a pod for a wait that had passed since its report.

**Cost.** The first text that an engine renders, after it starts or fails a health check, waits about 0.7 s. Its tokenizer then has no cache to help it. The flood's larger share makes 0.7% more of the small tenant's first tokens late. A scheduler's memory limit is 16 GiB, of which 8 are for
stalled connections' buffers, and a gate's or controller's is 1.25 GiB. A scheduler takes 22,000 connections, since 50,000 would need 27 GiB. The most
streams that one has been seen to hold is 10,600. Smaller buffers would slow honest uploads instead. One connection carries about 100 KB for each round trip.

**Later.** No pod can know every engine's caches, so among several tenants each answer is held until 10 ms and 2.5 µs for each byte have passed, which is what the costliest text took
(`test_among_tenants_a_text_takes_as_long_as_if_no_word_of_it_had_been_seen`). A text of 100 KB so takes 0.26 s. An engine that is slower than that shows its own time, and there only the nonsense protects.
