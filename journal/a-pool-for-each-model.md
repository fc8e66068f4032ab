# A pool for each model

A cluster served one model. Every part of a scheduler assumed that any pod could take any request, and the API server had one tokenizer. The aim was a dozen
models on one fleet, with no way for a stream, a resume or a block of KV cache to pass from one to another.

## Where the models are kept apart

There were two candidates. Only the second was built, so they were compared by argument.

| Design | For | Against |
|---|---|---|
| One picture of the pods, filtered by model in the planner | Little new code | The decode pool, the short lists, congestion prices and shedding all average over pods, and each would need the filter. One missed filter is a wrong reply |
| A `ClusterState`, a planner and queues for each model | The planner and every baseline run unchanged, and cannot name a foreign pod | Some judgements are not about a model at all |

Those judgements went into `FleetState`, which files each report under its model and keeps an overview. Whether a pod is silent is judged against all its neighbours,
since a rare model may have one pod. So are reachability, links and backpressure.

The prefix index is shared. At full size one takes 64 MB, so twelve would take 768 MB in every scheduler for the same number of keys. Block hashes start from the model's
salt, so models have no key in common, and a false match with a foreign pod is dropped when its number is looked up.

A scheduler's picture is stale, so the owner checks too: an offer names its model, and a pod that runs another declines. With that check removed (`--policy any-model`), the
campaign finds wrong replies as soon as a pod comes back with another model unannounced. The simulated cache starts from a row that holds the salt, so a foreign block spoils a reply.

At first a simulated pod could change its model in place. That was deleted before it was used. A real pod has requests in flight, an identity, salts and leases, and each would
need a rule for the change. A new process needs none, so one incarnation runs one model.

## Delivering tokens of several vocabularies

The native writer takes one table of token texts. It already hands back rows that it has no stream for, so it is called once for each tokenizer in use, on what the call before left. Twelve
models with one tokenizer cost one call, as before.

Counting each model's tokens was timed in three ways, on a busy machine, in µs for a table (three runs, which agreed within 3%):

| | 1 row | 128 rows |
|---|--:|--:|
| A Python loop | 2.5 | 15.5 |
| `bincount` over a map from slot to model | 3.4 | 3.9 |
| Adding to a count for each slot, which is read at a scrape or an ending | 4.1 | 4.2 |

I had written the last, guessing that it was the quickest. It is not, but 0.3 µs in a table that takes 2 ms to write did not seem worth a second map.

## Long windows

The limit of 128,000 tokens was one constant in a dozen places, and a table of 2^17 position words. Less visible was the link quota: a scheduler's largest message is
600 KB plus a share of what is spare. That is 7.4 MB on `laptop`, but 728 KB on `servers` at full size, and a prompt of 256,000 tokens takes 1 MB. It would have
been dropped in silence, and a rare model's requests must cross regions. Raising every quota would have refused fleet files that work today. Packing ids into 17 bits only just fits,
and not for larger vocabularies. So a long offer is sent in pieces of 256 KB.

## Checks

Simulated, 500 seeds of the campaign on the cores and 240 through the API passed, half of each with several models.

Live, two CPU vLLM servers ran tiny models with random weights, and with different token ids, templates and windows. `up --engine` served both. Six stock OpenAI clients with no retries
asked for one name while its alias went through 0, 25, 100, 25 and 0%. All 1,084 replies equalled their own engine's, with no error. Published weights were not tried.

That test failed the first time, though the same steps passed on fake engines. I had assumed that only simulated pods use a tokenizer's alphabet. A real pod builds its fingerprint's prompts from it, and so
refused the second engine for its vocabulary. Pods have no tokenizer files, so each alphabet is now published with the models, as a bitmap of about 16 KB.

A prompt of 255,990 token ids was then sent to the tiny model with a window of 256,000. It got `400`, because a body could have only a million digits. The test on simulated pods had used ids of one digit.
With that limit raised it completed, in 224 s. Its tokens were not compared with a direct call.
