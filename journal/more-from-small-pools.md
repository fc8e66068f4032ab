# More from small pools

## The problem

Twelve models on 216 servers make over thirty pools, most of two to ten servers. At load 0.95 they were 95.9% good, and 93% of refusals came while only other models' servers were idle.
With 200 models, 39% of requests were good, because any model that was asked for kept a whole server.

We had expected [the dealer](dealing-servers-to-models.md) to be the limit for twelve. **Most of the gain was inside a pool.** Six servers alone, with no dealer, were only 95% good at load 0.8.

Every figure is from one simulated run of `target`, on tiered servers, with `+noise` and no shedding. Streams that still ran 20 s after the last request were judged on their tokens so far.

## Inside one pool

One model had all of its servers in one region, and clients in six. Such a run takes half a minute. Its misses come in a few episodes, so **differences under a point may be chance.**

| Six servers at load 0.8, for 300 s. Each row adds to the one above | Good |
|---|--:|
| As it was (after 100 s of warm-up, where the rest had 60 s) | 95.0% |
| A first token keeps back 55 ms, and not 205 ms | 97.0% |
| Chunks of 0.3 s, and not 0.7 s (0.36 s in the rows below) | 97.6% |
| When the lightest servers will not do, the planner looks at all of them | 98.8% |
| A short prompt from another region names three alternates, however much of it is cached | 99.5% |

A server with the longest queue often has the most slack, since its queue is one long prompt. The planner had looked only at the two with the shortest.

| Eight servers at load 0.95, for 240 s. Each row is the only change to the first | Good | Tokens in good requests |
|---|--:|--:|
| All of the above | 96.4% | 94.6% |
| **The server on standby takes long prompts while the decode pool has room** | 97.2% | 96.4% |
| Migrating streams off a server that has left the decode pool | 96.4% | 94.5% |
| Keeping the decode pool 95% full while prefill idles | 96.5% | 95.2% |
| Keeping back 25 ms | 96.6% | 94.7% |
| Offering a short prompt abroad whatever the queue was said to be | 96.0% | 94.4% |
| Four times the memory for queued prompts | 95.8% | 94.6% |
| `always-lends`: every decode server lends its streams' slack | 95.9% | 94.3% |
| `spare-steps`: every plan weighs the emptiest decode server. With the standby rule it gave 93.5% | 97.3% | 95.6% |

**Migrating strays did nothing at first, because only a region's own schedulers asked for it.** Most streams here belong to other regions, and one of them halved a prefill server's speed for 130 s.
Now the pod also moves other regions' streams. Servers with streams fell from 3.4 to 2.7, and to 2.55 with the tighter pool. On twelve models, time lost to small decode batches fell from 14.1% to 7.8%.
The pool still loosens to 80%, but a quarter as fast. `fullest-first`, which leaves the last decode server nearly empty, gained nothing (97.4% against 97.8%).

**A model's only server** was 91.5% good at load 0.3, and is 96.0% now that it lends slack to prefill, as a small region's servers do. It infers that it is alone from its offers.
Two servers in one region were 98.8% good at the same load, and one in each of two regions 97.2%. So the dealer counts a lone server's misses three times.

**The thin margin is for short prompts only.** For all prompts, 0.24% of twelve models' replies fell behind on full decode servers, where 0.03% had. It is now a tenth of the TTFT SLO, up to the delivery
interval, and racks keep the whole interval. On 14 servers it took 97.1% to 98.5%. Pods sent 12% more frames, with 4% more deliveries, and `test_request_cost.py` counts 1% more messages and scheduler calls.
Allowing four times as many early deliveries changed nothing, so their limit stays.

## Twelve models

These are at load 0.95 on seed 101, for 150 s after 150 s, which includes the surge's climb.

| Each row adds to the one above | Good | Worst model | Pools |
|---|--:|--:|--:|
| As it was | 95.93% | 88.0% | 39 |
| The changes above, except chunks and lending. The dealer charges less for travel, more for a pool, and sets less aside | 98.49% | 93.8% | 33 |
| Closing pools gently, shorter chunks, and slack that long prompts must leave | 99.05% | 94.9% | 34 |

- **Closing a pool was the worst thing that the dealer did.** Its streams had no neighbour to go to, so all were computed again abroad at once, and that model missed 10 to 20% for half a minute. They now have
  30 s to end where they are. With 40 models, this and a doubled price for closing took stalled streams from 43 to none, and 99.08% to 99.65%.
- **A long prompt may not spend slack worth half of its work in a queue,** as on racks. With shorter chunks, that took misses from 120 s to 210 s from 1.1% to 0.7%. We did not separate the two there.
  On 14 servers that were 99.6% good, the slack alone cost 0.1 points. At first it did not bind best-effort work, and a flood then shut short prompts out of two servers.
- **The dealer's weights mattered less than we expected.** Charging three servers for a pool and doubling the price of a change was better before a surge (0.9% missed against 1.7%, on seed 102), and worse in a burst,
  which found its model in one far region. It also left the busiest of 60 models short. The weights are halfway. More spare lanes with a heavier debt was worse (1.4% against 0.8%), and so were fewer.
  Providing for twice as much of a rise, and adding a model's latest misses to its debt, made no clear difference.

A longer time to ask also exposed an old fault. A flood's declined offers made every pod look full to a light tenant, unless one tenant alone was most of the flood.

## Rare models

A plain price does not work: a model with one request a minute would never get a pod, and its requests would never be answered. So the busy models' needs are set aside first, and rare ones share what is left.
One takes another's pod once its requests have waited for as long as the other's would in five minutes. That is the rule for when to stop renting skis, and it needs no queue or stored state.

- **At first the freed pods stayed where they were.** A move is between two models, and no model opens a pool for one pod. So the pods of all that are left out are now dealt as one model's.
- **Setting aside too little for the busy models** (one pod, and the root of their demand) left the busiest of 200 only 96% good. It is now half as much again.
- **Each waiting model pinged every scheduler four times a second,** and each answer listed every model. That was a fifth of the simulation's CPU time. One ping now does for all.

A turn costs two minutes of loading, so about 20 pods cannot give 150 models a turn within a deadline of ten minutes. Many of their requests are refused.

## The search

`share_out` now prices only the moves that are open to a model, weighs swaps among six regions each way, and stops after 150 moves. These are CPU seconds for 8,640 pods, from
`python -m lanternfall_lab.studies.sizing.dealing_cost`, with the old weights.

| Models, regions | From an even deal: before; after | The eighth deal: before; after | Its cost, over the old search's |
|---|--:|--:|--:|
| 12, 6 | 0.12; 0.11 | 0.004; 0.004 | 0.99 |
| 40, 20 | 4.7; 0.27 | 0.25; 0.03 | 1.04 |
| 200, 6 | 0.38; 0.11 | 0.07; 0.07 | 1.03 |
| 200, 20 | 3.3; 0.28 | 0.86; 0.21 | 1.08 |

## The final figures

These are at `20671627`. Seeds from 7001 were not tuned on. The runs are shorter than a headline figure should be.

| Run | Seed; seconds scored, after | Good | Worst model | Held for all |
|---|---|--:|--:|---|
| 12 models, load 0.9 | 7001; 240 after 180 | 98.49% | 96.7% | No |
| | 7002; 300 after 180 | 99.54% | 98.9% | Yes |
| | 7003; 300 after 180 | 99.10% | 97.4% | Yes |
| 40 models, load 0.6 | 7005; 180 after 150 | 99.60% | 97.9% | Yes |
| One model, load 1.15 | 101; 120 after 240 | 99.33%, where it was 99.64% | | Yes, as before |
| `agents` on 108 servers, load 1 | 101; 300 after 600 | 99.93%, where it was 99.96% | | No. 94.1% of warm turns were prompt, where 93.2% had been |

**Load 0.95 is not held.** Seed 101 came within a tenth of a point, and seed 102 missed 1.3 to 2.4% in its surge. We did not run 1,440 servers, or racks.

With 200 models at load 0.6, in three regions of 72 servers (seed 7004, 90 s after 330 s), the 27 busiest had about 90% of the requests, and were 99.3% good together. Six of them were under 99%, and the worst was 94.7%.
About 7% of requests were still waiting for a turn at the end, and were not scored. From an even first deal, the fleet took four minutes to settle.

**One model got slightly worse.** It refused 66 requests where it had refused 179, but 305 replies fell behind where 15 had. Its decode servers are fuller (steps of 46.2 ms, from 44.5), and short prompts start with less slack.
Two smaller runs did not show this, so we do not know whether more early frames, a looser pool or a quicker target step would cure it.

## Left to try

- Replies that fall behind on full decode servers, as above. They were also a fifth of the misses on seed 7001.
- Half of the remaining misses are of the one or two models that are rising, while the largest have 7% of their time idle. A rise of a small model is hard to tell from chance in its first 15 s.
- A surge can use only the regions that its model already has. Weights kept in host memory in a third region would let it start there in seconds, and would make a rare model's turn short too.
- A move that closes one pool and opens a larger one. The search cannot find that, so a model can be stuck in a region that has no pod to give.
- Recomputing evicted prefixes still takes 3% of all time, and changing models 2%.

## How rare models take turns

A model is *rare* if it has work for under half a pod, and is among the least busy that have 8% of the work between them. Rare models share the pods that
the others can spare, and at least a tenth of the fleet or four pods. If the others would leave none, every model with work for under half a pod counts as rare, or if need be every model. If there are more rare models than pods for them, they take turns:

- The busiest keep their pods. Another takes over a pod once its own requests have waited for as long, in total, as that pod's would in five minutes.
- A turn lasts for at least 40 s after the model has loaded. Its running streams then finish before the pod changes model.
- Requests wait as above, so one whose deadline comes before its model's turn is refused.

A model with `min_pods` never takes turns. Models whose requests are bound to a geography take turns by the same rule, if it has fewer pods than there are such models.
