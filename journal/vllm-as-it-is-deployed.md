# vLLM as it is deployed

## The problem

Every test on real vLLM had used one rank, a plain Llama, an unbounded queue and no drafts. Trials of vLLM 0.32's CPU build with
other ordinary flags did worse behind us than alone. Two ranks computed a long prompt twice, and could die of it. A queue of 16
kept an idle engine out of service for ever. All figures here are from tiny random models on shared CPU cores. No GPU was tried.

## Data-parallel ranks

vLLM spreads requests over its ranks unless a header names one, and a prompt's chunks are separate requests.

| Option | Verdict |
|---|---|
| One pod, which picks a rank by a hash of the prompt's start | Not built. A shared system prompt would put everything on one rank, and the pod would need a cache, a memory account and a lane for each |
| **A pod for each rank** | Chosen. Schedulers already route between pods by cache and load. It takes a header, a filter on the metrics' `engine` label, and an offset for the event ports |
| Refuse a URL that names no rank | It would keep a sound engine out of service. Such a pod drives rank 0 and logs that there are more. The others then idle, which is the price of this design |

Two ranks and two API servers, timed in turn three times:

| | vLLM alone | `5f4403d7` | Now |
|---|--:|--:|--:|
| Tokens computed for a prompt of 8,000 | 8,000 | 16,576 | 8,011 |
| Its time, in s | 0.33, 0.37, 0.33 | 1.61, 1.87, 1.56 | 1.09, 1.12, 1.02 |
| A one-token reply to 20 tokens, median of 15, in ms | 15, 18, 20 | 100, 122, 104 | 100, 101, 101 |

The long prompt is still three times as slow as on vLLM alone. It goes as twelve calls, each followed by a scrape, and this model
computes a chunk in less time than that takes.

**Several API servers** are the default with ranks, and change the metrics in two ways that we had not known.

- `/metrics/?name[]=...` returns an empty page, which we took for "not shown". The pod now reads the whole page then.
- There is no start time, so every answer was followed by 32 scoring prompts, in case a proxy had swapped the engine.

| A substitute for the start time | Verdict |
|---|---|
| Counters never fall | An older engine passes, and so may a twin that was started at the same time |
| The time spent on a route that exists | Any other client of that route would look like a restart |
| **The time spent on one `PATCH`,** which the pod sends if the metrics show none | Chosen. The sum is a duration in nanoseconds, and only another `PATCH` changes it, which costs one examination |

The whole page takes 22 to 25 ms, against under 2 ms for one metric. We expected the short reply to get quicker, and as the table
shows, it did not. What is saved is 32 of the engine's slots and a step for each answer.

## Sliding windows and Mamba layers

Following the right group of KV events was not enough. vLLM keeps such layers' state only at the last block boundary before a
prompt's end. Our chunks ended exactly on a boundary, so each next chunk computed a block again. A chunk now ends one token past one
of the engine's own blocks, and is left out if it completes none.

| Tokens computed for a prompt of 7,000 | Before | Now |
|---|--:|--:|
| Gemma 2's shape, blocks of 128 | 8,152 | 7,009 |
| LFM2's shape, blocks of 128 | not run | 7,009 |
| LFM2's shape, blocks of 1,152 | not run | 7,005 |

The metrics do not always show that a model is hybrid, so every model pays the one token. Where a block is longer than a chunk,
a short request can now wait for a whole block.

## A bounded queue

| Option for a `503` | Verdict |
|---|---|
| Fail the attempt, as before | Seven in a row end the request, and each has the engine examined, which fills the queue further |
| Learn the limit, and admit only that many | Ranks and other clients share it, and it may be in tokens |
| **Hold the call, and decline new work while any is held** | Chosen. A held call is like one in the engine's own queue, which health checks and hedging already cope with |

Held calls go in order, since the guard for CPU engines relies on that. A request that loses a race for the last place gets its `503`
inside a `200` stream, and is sent again too. An examination halves its batch of prompts until that fits.

## Probes that kept a sound engine out

Two more were found by reading, and shown in virtual time. In each the pod had not served after 150 s.

- An examination that had waited 5 s started again, at the back of the queue. It now keeps its place while the engine's count of
  tokens rises. Behind a queue of 14 s the pod serves after 43 s.
- Each call had 5 s, and each long prompt 60 s, whatever the engine's speed. They now have three times what the profile says, if that is more.

With `--disable-log-stats`, an engine that is full of unstreamed replies [still looks hung](bugs/bug-new-a-full-engine-was-taken-for-hung.md).
We found no stock route that shows a step without taking a slot.

## Drains and drafts

Under `--shutdown-timeout`, vLLM passes its health check and aborts each new request. We had taken an aborted probe for a token, and an
aborted examination for an engine with no logprobs. An aborted stream can have no event at all, so it is the probe after it that tells.

An engine that drafts refuses `logit_bias`, with which the pod tested for default penalties. Each penalty now serves as the bias while
the other is tested. Such an engine also gave four replies to one seed in float32. So a fleet is trusted to repeat itself only if the
metrics of every engine show that it does not draft. Otherwise a resume could have contradicted tokens that were sent before.

## Other servers

A backend is now one file in `engine/backends/`. We meant to add one for any server with OpenAI's API, and tried llama.cpp's
(conda-forge's build 9222) by hand first. It takes token ids, but:

- **Its streams leave tokens out.** For a character of four tokens it sent only the last id, on its own route and in `logprobs`
  on OpenAI's. Three more tokens, which the limit cut off inside a character, were counted and never sent.
- **It ignores `cache_salt`.** A prompt hit 7 of its 8 tokens under another salt. So one tenant's `cached_tokens` would show another's prompt, unless caching is off.

Tokenising the text again would give ids that the engine may not have made. Such servers need replies that are positioned and checked
by their text, through the sequencer, resumes and records. That was not built.
