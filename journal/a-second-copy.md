# Making a lost pod cheap: a second copy, and where to start again

## The problem

A rack at peak decodes about 900 streams. When it vanished, they paused for 1.7 s at the median and over 5 s at p99, and a quarter of the next
10 s of requests were not good, because the lanes were computing the lost contexts again. The aim was a p99 pause under 1 s, none over 2 s up to 32,000 tokens,
and under 3% of calm goodput spent on it. [Noticing sooner](noticing-a-bad-pod.md) is only the first third of that second.

Figures are simulated, with seed 1 and no shedding, unless they say otherwise. They come from `python -m lanternfall_lab.studies.failures`.
Goodput at scale 0.025 is about `--load 1.16` on `lanternfall-tiered`. On `servers-tiered` we took it as 1.0, where the first planner was 98.1% good. We used the same loads at scale 0.1.

## The race, on racks

Twelve racks, two to a region, at load 1.06. The busiest of one region is lost, and then, from the same start, that of another.
The calm figures are from load 1.08, for 240 s after 500 s.

| Policy | Pause p99 | Over 2 s, up to 32k | Next 10 s good | Calm: hits | Calm: lanes idle |
|---|--:|--:|--:|--:|--:|
| `trusting`: 1 s of silence, no copy | 5.35, 5.64 s | 330, 275 | 74%, 78% | | |
| `no-replicas` | 5.19, 4.84 s | 137, 88 | 75%, 80% | 68.6% | 11% |
| `prefill-copy`: never decode where it was prefilled | 1.90, 1.98 s | 3, 7 | 99.3%, 99.5% | 66.6% | 7% |
| `replicas-from-8k` | 2.04, 2.04 s | 14, 11 | 94%, 95% | 67.8% | 9% |
| **Replicas of all, in a neighbour's host memory** | **1.27, 1.21 s** | **0, 0** | 99.8%, 99.2% | 67.4% | 9% |

We expected to copy only long contexts. But what hurts is the sum: hundreds of short contexts take the lanes that the long ones need, and copying them
too costs only 0.4 points of hits. The prefill pod's copy costs more, and lacks the reply so far, which on a rack is tens of lane seconds in all.

**What replicas cost.** Goodput falls by about 2%:

| Load | 1.14 | 1.16 | 1.18 |
|---|--:|--:|--:|
| `no-replicas` | | 99.97% good | 99.41% |
| Replicas | 99.79% | 99.54% | 97.94% |

Judging pods and choosing backups take a scheduler 24 µs a request on racks, and 94 µs on servers, timed in the simulator. Our small live schedulers spend 2.7 to 5.9 ms on one.
Two pairs of live runs were too noisy to show that: ours took 13% more CPU in one and 7% less in the other. A simulated rack's own process takes about half as much again.

## A copy was not enough

- **Price is the wrong measure.** All of a pod's streams are planned in one instant and chose the same few pods. They are now ranked by time, counting what has just been asked of each pod.
  On 36 servers that took p99 from 3.4 s to 1.6 s.
- **No lane was free.** A rack's prefill slices last up to 1.5 s. Recoveries now go shortest first, and borrow up to half of the decode lanes. On eight racks, that and replacing a lost backup took p99 from 1.14 s to 0.66 s.
  It is not always enough: 600 streams that all land on one rack, just after it began long slices, took 1.24 s, and failed our own test's limit of 1 s.
  Borrowing 85% of the lanes still took 1.15 s. So a rack that holds replicas now cuts its slices at 0.7 s, not 1.5 s, and the test passes unchanged.
- **Replicas outlasted a change of role,** and held a pod over a smaller host memory. The fault campaign found it, at seeds 443 and 533.

## Servers

A stock engine cannot export a running request, or be told to drop a copy. So servers rely on the prefill pod's copy, which is there already. It was missing where a
prefill server had joined the decode pool, and such a stream paused for 7.8 s. A context of over 6,000 tokens now always leaves the server that prefilled it.
We could measure no cost: at load 1.02, 97.7% were good with that rule and with judging pods, and 97.3% with neither.

A stream may start again on the very server that holds its copy. That saves the transfer, but halves that server's prefill until the stream is moved. The choice is a penalty in seconds.
One region of 36 servers, three losses in 45 s, seeds 1 to 3:

| Penalty | Pause p99 | Requests refused |
|---|---|---|
| Never (an earlier version) | 1.71, 1.90, 2.33 s | 1, 2, 10 |
| 0.3 s | 1.60, 1.47, 1.66 s | 18, 26, 113 |
| **0.15 s** | 1.15, 1.22, 1.27 s | 41, 108, 181 |

We chose for the streams that were already accepted. That region had no other to send requests to.

## Saving the cache under notice

With 30 s of notice, and hits counted over the 100 s or so that follow:

| Lost | Hits without handover | With |
|---|--:|--:|
| 1 of 12 racks | 65.94% | 66.46% |
| 9 of 216 servers | 63.01% | 63.07% |

On racks it frees a point of lane time while it matters. On servers we could measure no gain. It sends nothing on a calm day.
The controller was cutting the handover short in these runs. [safe-sizing](safe-sizing.md) has the figures without that bug.

## The targets

Live fleets were two regions on three cores: of three racks each, or of 18 servers each. Their caches were 1 to 3 minutes old, and their loads were set by lanes in use, not by a measured goodput.
Live pauses are of the streams that paused for over 0.32 s. Misses are in bold.

| | 12 racks | 48 racks | 216 servers | 864 servers | Live racks | Live servers |
|---|---|---|---|---|---|---|
| `outages` at 80%: good; worst minute | 99.98%; 100.0% | 99.99%; 100.0% | **99.70%; 99.1%** | **99.54%; 98.8%** | **99.00%; 97.7%** | **98.29%; 97.3%** |
| Scheduler killed: pause p99 | 0.30 s | 0.33 s | 0.44 s | | 0.70 s | 0.37 s |
| Scheduler frozen: pause p99 | 0.69 s | 0.70 s | 0.70 s | 0.69 s | **1.04, 1.12 s** | 0.69 s |
| Starved scheduler emptied after | 1.2 s | 0.6 s | 0.9 s | | | |
| Busiest pod lost at 90%: pause p99 | **1.19 to 1.27 s** | 0.71 to 0.77 s | **1.38 to 1.64 s** | **1.27, 1.41 s** | 0.66 s; **1.03 s** if frozen | **1.17 s** |
| and the longest, up to 32k | 1.44 s | 1.85 s | 1.74 s | 1.72 s | 1.07 s | 1.22 s |
| `us-east` lost at 60%: new requests good, by 10 s | 89%, 100% | 88%, 100% | 54%, 93%, **98.9%**, 99.7% | | **83%** of a minute | |

No run had a wrong token, a lost request or an exceeded limit, and every stream of a lost region completed. Before this work and that on clients, `outages` was 97.25% good on
12 racks and 98.82% on 48, at load 0.9 after a warm-up of only 60 s. An empty cell was not measured. A live preemption breaks connections, so it is noticed at once; "frozen" is the silent case. The planner for servers changed meanwhile: the scheduler rows for 216 servers are from its first version.

Why the misses:

- **Two racks to a region.** One rack must load all of the other's contexts over one host link, and has few lanes to spare.
- **Servers' pauses.** After 0.33 s of silence come the holder's running slice (up to 0.39 s, and it cannot be interrupted), the replies so far, the transfer and a step.
- **Servers' `outages`.** A tenth of a region's servers is a third of its decode pool. The pool steps close to the TPOT objective, so a short prompt that pauses for a second never catches up.
  Calm minutes were themselves only 99.5 to 99.9% good. We ran it again on 216 servers after [early frames](noisy-engines.md) and failover budgets, and once events told a server's job by its streams
  (seed 101, 300 s after 180 s). At 80% of goodput it was 99.62% good, and 98.9% in the worst minute, which is the preemption's. At load 0.8 it was 99.35% and 98.4%, against 98.87% and 96.7% at `30afe4a`. The cause stands.
- **Live `outages`, and the live lost region.** With two regions, three quarters of the demand is in one. Cut off, or lost, it has too few pods left, and requests are refused. On live servers most misses had fallen behind, as above.
- **A frozen scheduler on live racks.** Over a thousand streams resume at once, on three shared cores. We did not find where the time goes.

After a region is lost, a few very long replies pause for up to 70 s. Those that we looked at had passed about 1,400 tokens, which is probably too much text for `X-Delivered-Text`, so they were decoded again from the start.

## The copy on each kind of pod

A context of 32,000 tokens takes 3.4 s to prefill, so a short pause needs a copy of its KV cache elsewhere.

| Pods | The copy | A failover computes |
|---|---|---|
| Racks with host memory | A *replica* in a neighbour's host memory, which follows the reply | About a block |
| Servers | What the prefill pod's cache still holds, since a stock engine cannot export a running request | The reply so far |
| Other racks | None | Most of the context |

Replicas displace cache that would have been hit. [`replicate_from_tokens`](../docs/fleet-file.md#objectives) leaves out short contexts, and
a value above the context window turns replicas off.

Simulated at 90% of goodput, the busiest pod's streams pause for 0.8 s at p99 among eight racks to a region, 1.3 s among two, and up
to 1.6 s on servers. Replicas cost racks about 2% of their goodput. [The journal](a-second-copy.md) has the designs that lost.

    lanternfall sim --fleet lanternfall-tiered --scale 0.025 --workload outages --load 0.93 --warmup 300 --seconds 300
    python -m lanternfall_lab.studies.failures --load 1.05 pod-lost pod-stutters scheduler-frozen
