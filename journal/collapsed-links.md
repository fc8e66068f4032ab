# Using a link that has collapsed

**Problem.** After a fall from 10 Gb/s to 2 Mb/s, prompts put only 18% of the link to use, against 67% with no gate running. And
`herding` missed its targets at twice its load. Figures are simulated unless marked live.

## Probes

The frequent probe was 1 MB, which is 4 s of the fallen link. We had thought that nothing smaller could notice a fall to 400 Mb/s. That
was true only because lateness under 5 ms was ignored, and it was ignored because each alarm cost a 31 MB probe. So we made alarms cheap.
A late probe now gives a suspected rate, and a pair of probes, sized for that rate, confirms it by the gap between their receipts. The
frequent probe is then as small as the path's noise allows: 69 KB with none.

An idle 10 Gb/s link, with the fall at each of 40 moments. "Follows" is until the estimate is within 1.5 times the truth.

| Follows, median and worst | Before | After |
|---|---|---|
| To 400 Mb/s, 20 ms round trip | 0.70, 0.90 s | 0.30, 0.46 s |
| To 400 Mb/s, 80 ms | 0.86, 1.10 s | 0.40, 0.58 s |
| To 400 Mb/s, 260 ms | 1.14, 1.34 s | 0.76, 0.98 s |
| To 20 Mb/s, 80 ms | 3.74, 3.98 s | 0.44, 3.10 s |
| To 2 Mb/s, 80 ms | it read as 0 or as 20 Mb/s | 0.68, 3.10 s |
| To 2 Gb/s, 80 ms | 2.80, 5.32 s | 2.78, 5.34 s |
| Idle probing | 0.68% | 0.51% |

The estimate had a floor of 20 Mb/s, so a narrower link was reported as wider than it was. Now only the size of a slice has a floor.
The worst cases of 3.1 s are the one moment in 40 at which a full probe was in flight. The price of the smaller probe is that an idle
link must fall tenfold to be noticed at once, where sevenfold used to do.

Live, on the six links of `laptop` and a busy machine, a fall to 400 Mb/s was followed in 0.51 to 1.00 s. Of 48 falls to 2 Mb/s, 45 were
followed in 0.65 to 1.04 s and read as 1.2 to 2.0 Mb/s. One took 1.66 s, and two read as cut. In 28 calm seconds before them the lowest reading of any
link was 4.8 Gb/s.

Not built: a pilot ahead of the 1 MB probe, which would still be exposed for a round trip in every 0.3 s; and resetting the probe's
connection, which recalls nothing that has left the socket.

## Prompts

**A wrong guess:** that probes were the whole cause. With them cut down, use rose only to 49%. The scheduler wasted the rest in two ways.
Its first offers to a pod are allowed time to connect, and that hid the queue until it was longer than an offer's patience. And once the
flood had drained, the pause stood at 0.5 s and faded slowly, while the link could take an offer every 0.07 s.

| | Use of 2 Mb/s: least and median over the moments of the fall |
|---|---|
| Small probes alone | 0.47, 0.49 |
| And no offer is due later than one sent after it | 0.53, 0.54 |
| Small probes, and the pause drops to the pace of every pair of late answers | 0.66, 0.68 |
| Small probes, and the pause drops once, to the pace of a drain of over 0.5 s | 0.59, 0.66 |
| That, with the due times, but to two thirds of that pace | 0.50, 0.59 |
| **Chosen:** the due times, and the whole pace of a long drain | 0.54, 0.68 (0.62 or more at 39 moments of 40) |

The third was best here and looked harmless on `laptop`. On 24 pods it made *dip* 85.6% good against 91.2%, and *narrow* 88.2% against 91.9%
(one seed; [the set-ups](jammed-links.md), in shorter runs). Probably a burst from one of many schedulers is answered at the pace of the whole link, which is not its
share. The choice makes no clear difference on 24 pods, at load 0.8 for 25 s:

| Good, by seed | The old pause | Chosen |
|---|---|---|
| Dip | 89.3, 88.0, 79.4, 87.2% | 89.9, 87.6, 86.3, 88.6% |
| Narrow | 95.8, 80.4% | 95.6, 79.8% |

Single runs of *dip* say little: the fourth row, without the due times, gave 83.7% in the run where the old pause gave 91.2%.

## Herding at twice its load

Of 24 seeds, 16 missed a target: 44 of 2,346 later requests were accepted and then late, and two seeds took 5.6 s to replan. We had blamed
a shortage of lanes. But the pods would have run those short requests at once, ahead of the `flex` prompts that they were recomputing. The planner never
asked them, because it assumed that a request in a hurry passes only 70% of a queue, and these queues were many seconds long. So it gave up on being on time, and sent each
over the fallen link.

A pod now reports how much of its queue need not start within 2 s, and a request that is due sooner counts none of that. None of 6,066 later
requests was late in 60 seeds; [the final figures](#the-final-figures) have the rest. `peak` on 24 pods at load 0.98 went from 97.8% to 98.3% good
(one seed).

One seed in 60 still misses the 2 s for replanning, since a transfer that had nearly arrived was left to finish. Revoking it would have met the
target and, judging by its neighbours, made its client wait 11 s longer, so we left it. Four times the load misses in all of 12 seeds.

One of those was traced, and shows two choices and no fault. `flex` work whose transfer is revoked gives way for 2 s before it asks as a recovery, and at this
load no pod takes it sooner, so replanning took 3.4 s. Its recomputing then holds the receiver's lanes for 5 s, and later requests cannot be on time. Ten of 218
were admitted late, as best effort over the slow link, with true quotes of 3 to 15 s. The rest were good or refused, and nothing was lost.

## The final figures

The manual gave these for release 0.2.0.

### When a link collapses

The `herding` workload drops a busy link from 10 Gb/s to 400 Mb/s for 30 s, under thirty schedulers. It runs in `sim`
and `bench` like any other. To time the response as well:

    lanternfall herding [--live] [--policy blind-gate]

`blind-gate` is the same system with a gate that goes on believing its best estimate.

| | Ours, simulated (worst of 12 seeds) | Ours, live (worst of 2) | Blind, live (1 run) |
|---|---|---|---|
| Gate follows the fall | 0.76 s | 0.79 s | never |
| Granted on the old estimate after 1 s | 0 | 0 | 9 |
| Requests in flight replanned (all complete) | 0.87 s | 0.74 s | 21 s |
| Later requests neither good nor refused | 0 | 0 | 36 of 48 |
| Link used again after it recovers | 4.5 s | 4.6 s | it never stopped |
| Longest wait for a first token (`flex`) | 24 s | 11 s | 128 s |

`--load 2` is more than even the fast link can carry:

| At twice the load | Simulated (worst of 60 seeds) | Live (worst of 4) |
|---|---|---|
| Gate follows the fall | 0.76 s | 0.51 s |
| Requests in flight replanned (all complete) | 1.33 s, but for one | 1.21 s |
| Later requests neither good nor refused | 0 of 6,066 | 0 of 377 |
| Link used again after it recovers | 4.9 s | 4.8 s |

That one was never replanned. It had nearly arrived, so the gate let it finish, and its first token came 3.4 s after the
fall; those that were replanned waited 14 s. At four times the load the targets are missed: about 13 of 200 later
requests are accepted and then late, and the last replanning takes 2 to 18 s.

## Against a blind gate

`lanternfall herding --seed N [--policy blind-gate]` drops a busy link from 10 Gb/s to 400 Mb/s for 30 s, under thirty
schedulers. The blind gate goes on believing its best estimate. Simulated at `5dd928bc`, on seeds 1 to 3, with the worst times:

| | Ours | With a blind gate |
|---|--:|--:|
| The gate follows the fall | 0.76 s | It does not |
| Requests in flight are planned again | 0.74 s | 23.6 s |
| Later requests that are neither good nor refused | 0 of 151 | 127 of 151 |
| The link is used again after it recovers | 4.5 s | 2.5 s |

## The gate and the share, in brief

| Part | Carries | Who may send | Kept by |
|---|---|---|---|
| Fixed: 15%, more on a narrow link or from a very large region | prompts, tokens, control | every node, up to its own quota | a pacer in each node (`link/pacer.py`) |
| Leased: the rest, less one spare quota | KV cache, probes | pods, one send credit at a time | the region's gate (`link/gate.py`) |

The fleet file alone divides the fixed part, among the store and every node that the region may have, so losing every gate and the whole store stops no stream.

A fleet is refused if a link is too narrow to let each scheduler send a 128,000-token prompt at once.

Each store node paces what it sends to its peers, and what it answers to clients in other regions. Those clients call 2,000 ports above the store node's own, so 6222 by default.
A client that cannot reach that port does without that store node, and logs an error that names the port.

A node answers its clients' reads from its own replicas, so they do not compete with Raft. Links that are too slow make the store's calls time out, but [leave it its majority](the-stores-majority.md).
Its log then says that a round trip took over 2 s, and also whether a quota is full or its disk has stalled.

One gate owns all of a region's outbound links, by a 12-second lease in the store. The others stand by.

- It **admits** a transfer only if it will arrive by its deadline and within 15 s, and makes no other late.
- It **paces** transfers with send credits, earliest deadline first, at 90% of the measured capacity and at most about 64% of the share.
- It **measures** capacity from the receivers' acks. An idle link is probed, which takes about 0.5% of it and is billed as egress. If sending KV cache over it costs three times as much as computing it, that falls to under 0.1% after a minute without a transfer.
- It **revokes** a transfer that can no longer arrive in time, and the request is planned again.

A second after a link collapses, nothing is granted on its old capacity. A request that is already late uses a link only if that is quicker than computing its prompt.
So schedulers cannot herd onto a link that has collapsed, however old their own estimates are
([measured](../docs/benchmarks.md#a-link-that-collapses)). If the owner dies, no KV cache leaves that region for about 20 s, and
requests recompute or move instead.

With `kv_crosses_regions`, a probe would measure only its own TCP window. So a gate reports the share as the capacity until transfers have been late for
16 round trips, and then what they got, which it doubles every 6 s. The first transfer after a collapse is therefore lost, and its prompt is computed again.
A pod opens up to 32 connections to each receiver. New ones take about 13 round trips to reach their speed.

A link may carry less than even the fixed part of its share. A scheduler whose offers are then answered late pauses before each prompt that it sends there, which
`lanternfall_scheduler_backpressure_pause_seconds` shows. A request that does not fit is served in another region, waits briefly, or gets `429`. Recoveries go first.
