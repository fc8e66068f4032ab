# Trimming CPU without changing behaviour

**Problem.** Against `5f4403d7`, a scheduler took 0.73 of the CPU a request, for an aim of 0.45. The simulator was slower, for an aim of 1.7 times the speed.
A passthrough reply was to cost no more than text. Just before a release, no timer, message or decision could change.

**All three are still missed.** The simulator gained 1 to 3%. With vLLM's protocol, pod agents gained 7 to 11%, and a scheduler 8% on a passthrough.
A scheduler's cost for plain text did not change measurably.

## Method

The machine was busy and had no hardware counters, and one run's CPU time varied by half. So all versions ran **at once on one core**, where they meet the same
noise, and that was repeated on three cores. Unchanged code then usually agreed to about 1%, and at worst to 4%. Sharing a core inflates the times, so only ratios count.

- *Simulator* is `peak` on `lanternfall` at scale 0.05 and load 0.7, seed 1: 6 s after 2 s for single changes, and 15 s after 5 s for the total.
- *Scheduler* and *pods* are the rig of `tests/api/test_request_cost.py`, with 150 resumable replies of 300 tokens at 25 requests/s, and each node's thread time.
  It runs in virtual time on mock engines. It leaves out the kernel, and includes the rig's own loop and pipes, so **these are not live figures.**

Every kept change left the result of its run the same: a hash of the score, or of all the replies' bytes. Together they also left `target`, and the counts and faults of 33 campaign seeds, the same.

## What each change gained

| Change | Of | CPU saved by itself, % | |
|---|---|--:|---|
| A pod's decode room is worked out once, and a region is ranked in fewer passes | Simulator | 1.0, 1.4, 0.7 | Kept |
| A pod skips its overdue batches, starved streams and changed keys when it has none | Simulator | 0.9, 1.8, 0.0 | Kept |
| An engine's events are read as they arrive. aiohttp's `readline` had run twice for each token | Pods | 4.6, 5.8, 4.7 | Kept |
| Only the text is matched in a delta that is shaped like the last, and only large events are cut up | Pods | 3.3, 3.1, 6.7 | Kept |
| A transcript passes over the fields that a delta does not have | Scheduler | 5.1, 4.1, 1.6 | Kept |
| An event id's stem is spelled once, and only its marks for each event | Scheduler | 4.7, 5.3, 5.5 | Kept. Only resumable replies gain |
| No clock is read for `Output.came_s`, which nothing uses | Pods | 5.9, 2.9, 2.9 | Dropped: each reading advances a campaign's clock, so seeds would change. That clock is also dearer than a real one |
| A row on the slow path is read without numpy | Scheduler | 0.3, 0.1, 0.8 | Dropped: within the noise |
| A simulated request is judged once, and endpoints are searched only if some are ejected | Simulator | −1.2, 0.6, 1.3 | Dropped: within the noise |
| The planner asks a pod for its room once, and prices without `max` | Simulator | 2.7, 0.3, 0.8 | Dropped: it needed a flag |

| All that were kept | Before | After |
|---|--:|--:|
| `peak`, CPU-seconds. `5f4403d7` took 35.0, 35.4 and 42.7 beside them | 38.6, 38.7, 46.3 | 38.1, 38.4, 45.6 |
| `target` on 108 tiered servers, 10 s after 5 s, CPU-seconds | 50.5, 39.0, 53.2 | 49.7, 38.3, 51.7 |
| A scheduler, ms for a tool call | 18.9, 15.9, 15.2 | 17.3, 14.6, 14.0 |
| A scheduler, ms for text | 6.8, 6.1, 6.0 | 6.8, 6.1, 5.9 |
| Pods, ms for a tool call | 50.4, 41.5, 38.2 | 46.4, 37.1, 34.3 |
| Pods, ms for text | 37.0, 31.4, 28.5 | 34.5, 29.1, 25.9 |

So the simulator has 0.92 to 0.94 of `5f4403d7`'s speed. It had 0.91 to 0.92 before by this method, and [0.87 by a noisier one](simulator-speed.md).
A passthrough of 300 tokens still costs a scheduler 2.4 to 2.5 times as much as text.

## Wrong guesses, and what is left

We expected a tenth from the simulator's repeated arithmetic. But a request makes some 1,800 Python calls, and no line takes 2% of the time. `target` and `agents` have no single
hot spot either: in short runs, pods' statuses and regions' summaries take about a third, and those follow the clock.

A passthrough makes about 80 Python calls for each event in its scheduler, where the native writer makes none for text. Its pod also sends each stream a message of its own at each tick,
and then the same tokens in the frame. Closing that gap takes deltas inside frames, and a native writer for them, which is a change of the wire.

In this rig the pod agents take several times a scheduler's CPU, since they handle each token alone. We would profile them live before trimming a scheduler further.
