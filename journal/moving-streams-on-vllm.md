# Moving streams off a real engine

A stream on vLLM stayed on its draining pod for 15 s, and was then made again from its start. Restarting two agents froze streams for 27 to
83 s in float32. In bfloat16, six greedy replies that were made again in one batch all differed within 150 tokens, which is an error
for the client. With their whole blocks exported, and each alone on its engine, all six matched. That had not been tried under load.

## Options

| Option | Verdict |
|---|---|
| Export at the last token | The unfinished block is computed again by a prefill, which rounds differently. 1 reply of 6 matched. |
| Stop the old request, export whole blocks, and repeat the rest | If the rest differs, the stream is lost, though it might have finished where it was. Not built. |
| Race the two attempts, as a hedge does | Both decode at the same speed, so the new one would never catch up. Not built. |
| Move whenever the notice comes | Up to 127 tokens are repeated: over 6 s at 50 ms a token, and each may differ. It is kept for the last 6 s. |
| A logits processor that forces the delivered tokens | It would move seeded replies too, but it is a plug-in, and takes as long as the reply had run. |
| **Hold the old attempt's tokens, and move just after a block has filled** | Chosen. Only one frame's tokens are repeated, and a failure costs only a pause. |

A greedy move must prove that it has the reply's own KV cache. A failed fetch makes a pod compute the prompt itself, and an export
that misses its cache computes it silently. Either would pass a check of two or three tokens nearly always, and give a reply that no
undisturbed engine gives. So the export's own `cached_tokens` must cover every whole block, and a move with no fetch fails.

A seeded reply does not move, because vLLM's V1 runner seeds once for each request: the repeated tokens could match by chance, and the
rest would be another sample. For the same reason a resumable sampled reply stays on engines that repeat themselves, whose resumes
take every attempt for the same sample.

## Measured

`python -m lanternfall_lab.studies.engine_moves`: two vLLM 0.32 CPU engines in bfloat16, with NIXL, on a core each of a busy machine. 24 stock clients
stream, and one agent gets SIGTERM once all have begun. That was done three times for each model.

| | Streams on the agent | Moved and completed | Longest gap, median and worst | For those that stayed | The agent stopped in |
|---|--:|--:|---|---|---|
| SmolLM2-135M, greedy | 38 | 38 | 0.60 s, 0.80 s | 0.55 s | 8.3 to 10.7 s |
| Two-layer model, greedy | 25 | 25 | 0.28 s, 0.50 s | 0.21 s | 2.7 to 3.0 s |
| Two-layer model, sampled | 19 | 19 | 0.28 s, 0.40 s | | |

No repeated token differed. The whole replies were not compared with an undisturbed run, since in bfloat16 two batches do not agree either.

## What I got wrong

- I first threw held tokens away, and asked the pod for them again if the move failed. But a reply that ends during its move leaves its
  pod empty, and that exits 0.3 s later. The scheduler now keeps them.
- A scheduler gathers frames for 6 ms, so the request to move could overtake the frame that filled the block, and 127 tokens would be repeated.
  It now releases that pod's frames first.
- The campaign's checker accepted a continuation for any kind of request. It now accepts one only for plain sampling, or for a greedy reply with its own cache.

## A moved reply's cache hit

vLLM gives `cached_tokens` only in a stream's last chunk, even with `continuous_usage_stats`, and the first attempt of a moved reply never ends. A reply that moved with
its KV cache was billed as an unknown hit. One that moved without it was worse off: it was billed the *second* engine's hit, usually none, as if that were known.

| Option | Verdict |
|---|---|
| **Send the hit with the first token, where another engine did the prefill** | Chosen. That engine's request has ended, so the figure is exact. Stop strings and hang-ups now keep it too. |
| **Otherwise report it as unknown, however the reply moved** | Chosen. It has `cached_tokens: null`, and counts in `requests_with_unknown_hit`. |
| Bill the pod's own estimate | It is not the engine's figure, and is wrong after an eviction. |
| A one-token request before every reply | Exact, but every request would pay an engine step and a second parse of its prompt, for the few that move. Not built. |
| End the first attempt through `/inference/v1/abort_requests`, and read its usage | That route answers `403` without `--enable-scale-out`, so unknown hits would remain by default. Not built. |

The test for this showed that a sequence took its opening time from the real clock even in virtual time. So whether a virtual hand-off was within its lease depended on the machine's uptime.

## Left

Passthrough replies, which include every chat with tools or a reasoning parser, can only finish where they are. One that outlasts the
notice is made again, and in bfloat16 will probably fail.
