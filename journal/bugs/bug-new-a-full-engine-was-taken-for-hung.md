# New: A full engine was taken for hung, and its finished replies were held

**Status:** given up in part

**Found by:** an independent tester, on a real vLLM with `--max-num-seqs=4` and no fault

**How it showed.** Four unstreamed passthroughs filled the engine, and a stream waited in it. After 9 s the pod said that its engine made no token, and new requests got `503 no_pods`.
The engine finished one reply after 19 s, and its client got `504` after 44 s. With streams alone the pod had no fault, but the scheduler's `/health` was `503` until a slot was free.

**Cause.**

1. An unstreamed reply shows no token until it ends, so the pod sent a probe, which waited for a slot.
2. That made the pod doubt the engine's model, so every answer waited for an examination, which needed a slot too.
3. The waiting stream counted as a stalled prefill. So the pod's slowdown grew without end, and its scheduler took it for [crawling](bug-new-a-crawling-pod-keeps-a-cut-off-regions-streams.md).
4. Found by reading: on a CPU, an unstreamed reply was not used until the probes that follow its request had been answered. Those need slots too.

**Fix.**

1. An engine whose `vllm:generation_tokens_total` has risen by eight tokens for each running request, and that has a queue, is only busy. At first any rise would do. An engine that ran for 50 ms in every 3 s then kept an unstreamed reply until its deadline, beside an idle one.
   The eight tokens alone saved one such reply in three. With no queue, an engine is now judged as it was before the count was read, and three of three were in time. One that answers each probe within 5 s passes.
2. A missing token alone raises no doubt of the model, if the engine shows its start time. That is still read after every answer.
3. Beside a real engine's running replies, a stalled prefill counts for no slower steps than they have had, or 3 TPOTs if that is more. So the pod is still too slow for more work.
4. A reply that has ended waits for no probe.

**Test.** `tests/engine/vllm/test_full_engines.py`, which also has a full engine hang, crawl, and get other weights. On the real engine the short reply now comes after 24 s, and every `/health` stays `200`.

**Cost.** An engine that hangs in the middle of unstreamed replies can be caught up to about 6 s later. A slow engine needs only the steps that its profile fits into 2 s. An engine that was away, or shows no start time, must still be
examined before its answers are used, and that waits for a slot.

**Known issue.** With `--disable-log-stats`, an engine whose slots are all taken by unstreamed passthroughs is reported as hung and gets no work until one ends, and their replies may start afresh on another, so leave its stats on. An engine that crawls can keep an unstreamed passthrough until its deadline, beside an idle one.
Such an engine answers every call as a hung one does. `test_a_full_engine_that_counts_no_tokens_stays_in_service` is expected to fail, and so is one case of `test_so_is_one_that_crawls`.

**Given up.** With no metrics, a full engine and a hung one give the same answers. Excusing the silence while calls are open was built and undone. In virtual time the full engine then stayed in service, but a reply on a hung one missed its deadline of 30 s beside two sound engines, where it otherwise completes in 15.3 s. On a fleet's only engine, the full engine's reply comes after 15.0 s either way.

## The exact conditions of the limit

**With `--disable-log-stats`, an engine that is full of unstreamed passthroughs is taken for hung.** It gets no work until one ends, and those replies may start afresh elsewhere, so leave its stats on. Conversely, an engine that only crawls can keep such a reply until its deadline. *Why:* Its stats are the only sign that such replies advance.

**An engine that crawls, and still answers probes.** It kept an unstreamed passthrough until its deadline, beside an idle engine, since the pod went on saying that the reply advanced. The pod now reads the step time from the engine's counts of tokens and of running requests. At first that fed its slowdown, which moved nothing, and would have made a pod look slow for two seconds after each long prefill. So while a step takes over a second, and over three times the profile's, the pod stops saying that such a reply advances, and its scheduler races it as it would a stream. `test_an_unstreamed_reply_leaves_an_engine_that_crawls_for_an_idle_one` shows that. It replaces an expected failure which asked that the engine be taken for hung. If all three engines crawl, the reply still ends, after five attempts, of which two run at a time.
