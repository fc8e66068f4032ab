# Naming a flood of long replies

**The problem.** With twelve models, the other tenants were [92.9% good](dealing-servers-to-models.md#floods) through a flood of long replies and a dark region. The aim is 97%.

Every figure is one simulated run of a `flood-*` workload on 216 tiered servers, with `+noise` and default shedding, for 300 s after 150 s of warm-up. Replies were cut to end 30 s after the last request.
We tuned on seeds 6002 and 6003, where each option was patched into one warmed simulation just before the flood.

## The causes

- **It was named after 35 s,** by when it had started about 5,000 streams of five minutes each. A stream's estimated life was at most eight times the streams' mean age. That bound guards against the first seconds of
  any surge, so it now rises steeply once their mean age passes 1.5 s.
- **Its streams were charged at their present size.** A young one needs about half of what it will. So the flood was still admitted after it was named. They are now charged for at least half of their expected reply.
- **It kept the pods that it had drawn.** Before it is named, its model gains about 20 pods. Those counted as spare, its streams filled them, and running streams are demand.
  Long streams now get a share of the model's mean lanes over five minutes, and that share starts from 0.
- **A small model's demand was overestimated tenfold after an outage,** under any flood. On seed 6003, two models were left with no serving pod when the region went dark. Refusals of the requests that had waited then cancelled the count of
  accepted ones, so the work for each seemed huge. If under half are accepted, the estimate is now at most twice the work done, or the fleet's usual work for each request.

## The options

Each row adds to the one above, so we do not know what every part gains alone. The first row's shares are from the earlier entry.

| | Named within | Lanes that its streams took, seed 6002 | Others good, seed 6002 | Seed 6003 |
|---|--:|--:|--:|--:|
| As it was | 35 s | | 91.5% | 92.9% |
| A bound by the age's square, streams at their grown size, mean lanes, and the bound on demand | About 20 s | 19 | Stopped early, with 5% missing | 97.27% |
| A bound by the age's cube, and a first guess that counts as two streams, not five | 10 to 20 s | 18 | 95.42% | |
| **The share for long streams starts from 0** | The same | 10 | **95.91%** | |

On seed 6003, the two small models' demand had peaked at 39 and 50 pods, and now peaks at 13 and 11 while they clear their queues.

We had guessed that naming the flood sooner would be enough. The third row shows that it was not: the first second's noisy estimate of what was spare let as many streams in.

We did not charge a reply its `max_tokens`. Real clients set that far too high, and the lab's set it from the true length, so the gain would have been false.

## On new seeds

| Others good (and the flooder's good requests) | Seed 7001, `96fb75aa` | `9c0b9911` | Seed 7002, `96fb75aa` | `9c0b9911` |
|---|--:|--:|--:|--:|
| Long replies | 92.21% (5,096) | 96.45% (2,262) | 94.60% (6,169) | 98.38% (3,025) |
| Cold prompts | 96.92% (374) | 96.94% (393) | 97.04% (725) | 97.91% (748) |
| The dark region with no flood, patched as above | | 97.69% | | 98.93% |

So the aim is met on one seed of the two. We had seen the start of the old code's runs on these seeds while tuning, but ran the new code on them only once it was final.

Tiny calls take half an hour to simulate, so they were run once, on seed 6003, with the last option patched in. The others were 97.85% good, and 129,366 of the flooder's 3.1 million calls were.

On 108 servers and seed 7003, a minute each of `peak` and `agents` gave exactly the same results before and after. Both were short runs on cold caches. The warm-ups above are `target` with no flood.
Outside the region that later went dark, they had 1,333 and 1,426 refusals before, and 1,328 and 1,426 after.

**What is left.** A region goes dark while a model surges, which leaves this fleet nothing spare, and streams that have begun cannot give way. A small model can also lose its only region, and then has no pod for two minutes.

## The costs

- The flooder gets about half as many long replies as before. Lanes are idle about a third of the time even so, since small pools need headroom.
- A tenant that suddenly starts very many replies, none of them short and with no tight `max_tokens`, can be taken for a flood until the first of them end. We did not measure that.
- After a model's pool grows, a flood's long streams take five minutes to get their whole share of it.
