# The one agent, on real vLLM

Real engines had an agent of their own, which sent each request straight on. Nothing that we gained in the simulator reached
them. Now vLLM is one more `Engine`. Live figures are from vLLM 0.32's CPU build with a two-layer model, on four cores of
**a busy machine** (load average 20 to 45), where one engine's speed varied about twofold from run to run.

## What an agent's orders become

A slice is a one-token request, and the prefix cache carries it to the next. The last slice of a prompt that decodes in place is the
reply's own request, since one more request would recompute a block and cost a step. NIXL fetches only whole prompts, so a prefix is
fetched by a one-token request on just that prefix, and a stream moves in the same way. With those, `hands_off` needed no flag of its own.

A request of 100 tokens, sent a third of the way into the prefill of 8,000. Seconds from then, five tries, live:

| | Short | Long |
|---|---|---|
| Straight to the engine | 0.18 to 0.22 | 0.18 to 0.22 |
| Through the agent | 0.08 to 0.11 | 0.38 to 0.45 |
| The same on a busier machine: straight | 0.31 to 0.47 | 0.31 to 0.47 |
| Through the agent | 0.11 to 0.23 | 0.64 to 0.98 |

The short one waits half as long, and the long one pays. That test's profile overstates the prefill about fivefold, so its slices are
far shorter than they need be. With a calibrated profile this prompt would be a single slice, and nothing would pass it.

Slices hit on each other, so vLLM's count of hits stopped meaning anything. `cached_tokens` is now the prompt less what each request
computed. On 36 turns it equalled the engines' own counters exactly: 36,864.

## Cache and memory

| Option | Verdict |
|---|---|
| Believe only KV events | A request can end before its events come, and a follower would then find nothing. After a gap too old to replay, all that follows a popular system prompt would stay unknown. |
| **Add what was sent, and let events confirm and remove** | Chosen. Blocks with an unknown parent are looked for in the latest prompts. |
| Reserve all of `max_tokens` | Safe, but a chat request that gives none would take the whole window. |
| **Reserve 192 tokens ahead, and stop a reply that cannot grow** | Chosen. With eight replies that needed 104 blocks, the engine's gauge peaked at 96 of its 100, and at 50 when 50 were declared. It preempted nothing. |

## What went wrong

- The old agent queued late requests, and this one refuses them while any prefill waits. So eight small requests at once, on two idle
  engines, got a `429`, which a failover test caught. Real fleets now let them wait up to 2 s.
- A draining server that was the whole decode pool moved its streams by recomputing, since the pool had not yet been redrawn.
- Parting prefill from decode hurt on these engines, whose fixed cost is a tenth of a step and not half. Simulated, four engines at 11.3 requests/s
  had 92.9% good when parted, and 96.4% when not (97.9% with no transfers at all). Sixteen tied. With the reference profile four servers at
  9.1 requests/s had 100% and 96.9%. So servers are now parted only if their fixed costs add up to one server.

## The race has not been run

*It has been since: see [the-race-on-vllm](the-race-on-vllm.md).*

`python -m lanternfall_lab.studies.engine_race` races us against `vllm-router` and `smg` on the same engines, beside the simulator's
prediction. **There is no result for four engines, so neither aim is shown:** 15% ahead, and within 15% of the prediction. My one try on a quiet
machine gave no output: all nine runs reached their limit of 870 s before calibration had ended. I do not know why. The CPU time, about a core for each set
of engines, would fit a NIXL fetch that never arrived; that call had no timeout, and now has one. The runs that I do have show only that it works:

| Live, on the busy machine, one short run each | Ours | Router | Predicted for ours |
|---|---|---|---|
| Three engines at 0.9 requests/s | 100% good | 100%, both | 100% |
| Two engines at 2.4 requests/s, running 2.2 times slower than calibrated | 72.9% | `smg` 70.8% | 100% |
| Two engines at 2.2 requests/s, on a guessed profile that was far too fast, and ours beside another race | 3% | `smg` 54.5% | 100% |

No reply differed between contenders. Engines that share a machine slow each other, so a profile must be taken with all of them running.
I would not expect 15%. Simulated on four such engines, we and our copy of `smg` tie (98.1% good each, at 10.3 requests/s); with engines
half as fast we lead (95.6% and 84.4%, at 4.4). A decoding server mixes in prefill only as fast as keeps each step within the TPOT objective,
even when its streams are seconds ahead, while a router lets it run at once. Spending that lead is the next thing to try.
