# Twelve models at the limit

## The problem

Twelve models on 216 servers should hold load 0.95 for all, and 1.05 on 1,440 servers in one region. **Both are missed.** [The last attempt](more-from-small-pools.md) had retuned the dealer,
so we meant to redesign it: to price idle servers against refusals, and to use fewer pools. We built both, and neither helped.

Every figure is from one simulated run of `target`, with `+noise` and no shedding. Differences of 0.2 points may be chance. Only `target` was tried, on seeds whose bursts differ.

## Where the misses and the idle time are

These are at load 0.95 on 216 servers, on seeds 101 and 102, from 150 s to about 280 s, which includes the climb of the surge.

| | Measured |
|---|---|
| Servers that are idle; that are changing model | 4 to 14%; up to 2.6% |
| Servers that decode, and how full they are | 34 to 38%, at 66 to 70%. A pool's last decode server is part empty, which is 0.6 servers in each, and strays add 0.2 |
| Refused | 0.1 to 1.3%. On the two seeds, 68% and 54% of those were of rising models |
| Accepted, but late | 0.2 to 1.0%. Many had already missed their SLO, and ran late in place of a refusal |

**One model on 108 servers can be 99.2% busy, and then misses 2.3%.** Twelve miss half as many with 8% idle. A pool of five servers gets about 110 requests in ten seconds, and a few long prompts are most of their work.
A change of model takes 12 to 15 s from the order. So most shortages of a small pool are over before a server could come, and the idle servers are in other pools just then. That is what stands in the way.

## On 216 servers

Each trial went on from one saved state at 150 s, for 135 s. The figures are the share missed.

| | Seed 102 | Seed 103 |
|---|--:|--:|
| As it was (a whole run, so not the same state) | about 1.4% | |
| A head start for short prompts, with four times the early frames | 1.25% | 1.63% |
| **That, and providing for 50 s of a rise where it was 19 s** | **1.08%** | **1.54%** |
| That, and a model's latest refusals count three times as demand | 1.17% | 1.75% |
| In place of the head start, later prompts may take only half of an admitted one's slack | 1.28% | 1.79% |
| That, with a lighter debt | | 1.77% |
| The third row with 25 to 29 pools and not 32 to 35, a lighter debt, and cheaper closing (from the start) | 1.15% | 1.90% |

Fewer pools freed only about a point of decode servers, and 10% more of all requests travelled. A second region is insurance that no small model can drop, since a surge outgrows one region before another has loaded.

**The head start.** A server filled each batch up to the last moment of its most urgent prompt, so one slow step made that reply late. Work that can wait for the next batch now leaves it 150 ms.
This is the likely cause of the replies that fell behind with one model. On 108 servers at load 1.15:

| | Missed | Fell behind | Early deliveries |
|---|--:|--:|--:|
| No head start | 0.32% | 59 | 90,538 |
| **With it** | **0.21%** | **18** | **52,114** |
| That, and eight times the limit on early deliveries | 0.21% | 32 | 53,289 |

So that limit stays. We did not repeat the run on 216 servers that had fallen to 99.33%.

## On 1,440 servers

A second of that region takes 11 to 16 s to simulate. Our first run was lost at 106 s to a mistake in our own harness. The second (seed 7161, load 1.05, 30 schedulers) showed two faults that 216 servers had hidden.

- **A rise was still projected a minute after it had ended.** One model kept 51 idle servers, and the 50 s above made that worse. The slope between the latest 3 s and 8 s now bounds the projection. A rise counts for 50 s as it begins, 27 s later on, and hardly at all once it is level.
- **A shortage was shared by the root of each model's demand.** A full fleet seems a tenth short, since queues count as demand. The eight smallest models then had about three quarters of their demand, and refused up to a fifth of their requests. Now none bears more than its share by demand and its spare lanes.

We changed the dealer inside that run, at 116 s and 126 s, to an earlier form of those two rules that also counted refusals as demand.
From 130 s to 200 s it was then **held for all: 99.20% good,** and 97.2% for the worst model. That is 70 s, where we meant to score 120 s after 240 s, and it covers only the first half of the surge's climb.
By then it refused 0.02%, and 0.7% were late, so lateness is the limit there.

That earlier form was worse on 216 servers, by 0.3 and 0.8 points from 180 s to 315 s, probably because it took servers from the largest model. The form that we kept leaves small fleets' shares almost as they were. It was simulated on 1,440 servers only later.

### The whole run

At `73a16748`, seed 9101 ran load 1.05 with 40 schedulers, for 120 s after 240 s. That took 90 minutes of a core and 9 GB. Streams that still ran 19 s after the last request were judged on their tokens so far.
**It was not held: 97.16% were good,** and 93.4% for the worst model. The p99 gap was 205 ms, and no reply was wrong or lost.

Of 461,376 requests, 8,172 were refused and 4,911 were late. Two bursts of about 15 s took the rate from 3,650 a second to about 4,500, and left 5 to 7% of lane time idle. The two half-minutes that held them had seven eighths of the refusals, and missed 3.4 and 4.6%.
The other two missed 1.9 and 1.2%, mostly by lateness, with about 12% idle. So the 99.20% above does not carry over to another seed and the dealer that ships, and this load leaves no slack.

## On new seeds

These are on 216 servers at load 0.95, for 300 s after 180 s, before the two rules above.

| Seed | Good | Worst model | Tokens in good requests |
|---|--:|--:|--:|
| 7101 | 97.56% | 95.1% | 96.9% |
| 7102 | 98.35% | 97.3% | 97.7% |
| 7103 | Stopped at 285 s, with 1.7 to 5.4% missed in each 15 s | | |

With those rules, from 180 s to about 320 s, seed 7101 missed 1.53% where it had missed 1.21%, and seed 7102 missed 1.24% where it had missed 1.22%. We kept them for the sake of large fleets. We did not run 40 or 200 models again.

## Other mixes

The dealer's weights were chosen on `target` alone. We later tried others on three more mixes, with `lanternfall_lab.studies.sizing.dealing_mixes --load 0.85 --seed 9101`, at `73a16748`.
That is the fluid model, which has no queues inside a pool and misses more than the simulator, so only differences count. Each figure is the share missed, as a mean of three seeds.

| Weights | Shares as in `target` | Nearly equal shares | One dominant model | Bursts 4.5 times as often |
|---|--:|--:|--:|--:|
| **The defaults** | 2.26% | 3.12% | 0.92% | 8.79% |
| A pool costs twice as much | 2.52% | 4.41% | 0.99% | 10.14% |
| Half as much | 2.24% | 2.82% | 0.89% | 8.10% |
| Twice the spare lanes | 2.82% | 2.79% | 1.02% | 8.89% |
| A change costs half as much | 2.33% | 2.76% | 0.98% | 9.31% |
| Twice as much | 2.29% | 2.63% | 1.03% | 7.71% |

The mix matters far more than the weights: frequent bursts make four times the misses, and no setting removes more than a sixth of any mix's. Cheaper pools were slightly better on all four, but this model does not charge a small pool for its queueing.
We did not try them in the simulator, and left the defaults.

## The first deal

A live drill of 8,640 servers restarted about 2,000 of them. `--models` guesses shares of 1/n, where `target` falls as n to the power 1.3 to 1.7. A drill now declares each model's first share.
In the fluid model, its first minute then changes 65 servers and not 1,959. The two models that starved in that drill did so because no controller dealt for 245 s, while the store had no quorum.

## Turns

**Bound models now take turns** on the pods of their geography, by the rule for rare ones. One that waits may lose its only pod for a while. Without that, six models on six pods could never trade places.

Ten equal models on six pods are served at once 44% of the time, where it was 60% with four never served. That cannot be mended. With turns of T seconds the share is 0.6·T/(T + 120), and a model waits for 2T/3 + 200 s.
A deadline of 600 s so allows at most 50% (calculated), and today's waits of 420 s give 43%.

## A real day, and dollars

These are from the fluid model: `day` on 216 servers, for 24 hours.

| `dpp` | Seed | Dollars for a million good | Worst minute |
|---|---|--:|--:|
| The defaults | 4001; 4002 | 2,579; 2,661 | 82.8%; 90.7% |
| `surge_share=0.2`, as if learned | 4001 | 2,323 | 81.2%, and three minutes under 95% where there were two |
| That with `v=0.15` (on seed 4001, ten times the `miss_weight` in its place) | 4001; 4002; 4003 | 2,857; 2,907; 2,914 | 96.0%; 97.8%; 100.0% |

The minute at 82.8% followed two reclaims 85 s apart, which took 63 of 168 servers and the replacements that were booting. A day has about 30 such overlaps (calculated), where a benchmark's hour has one.
**So the two aims conflict:** 95% in every minute costs about $2,900, and the smaller reserve that a calm week would teach saves 10% but does not hold the day. We left the defaults.

**Learning the reserve from past days** was built later, as `lanternfall_lab.studies.sizing.learned_reserve`. After its first day it keeps room only for the largest surge that it has seen. These are hour-long fluid days on new seeds, at `73a16748`, with mean dollars for a million good requests and the worst minute of any day.

| Days | `dpp` | Learning |
|---|---|---|
| 12 of `day` | 2,548; 99.9% | 2,331; 98.8% |
| 6 of `spikes`, whose surges are of one region, and at most 17% of all requests | 2,532; 100.0% | 2,282; 98.5% |
| 6 with a surge of about 23% everywhere | 2,675; 99.9% | 2,456; 96.1% |
| 3 with a first surge of about 45% everywhere | 2,583; 96.8%, and all held | 2,455; **87.7%, and none held** |

It saves 9%, which is still short of $2,250, and it loses the first large surge. Holding surges comes first, so it stays in the lab.

**Probes.** A link that KV cache cannot afford now gets a full probe once a minute, and not every 5 s, unless it has fallen or a transfer has asked for it. That takes it from 0.5% of the link to under 0.1%.
Doing so on every idle link left the estimates of cheap ones stale, and failed their tests.

## Each aim and its runs

[Later runs on three more seeds](what-the-round-reached.md) replace the first three rows, and the run on 1,440 servers.

These are single simulated runs on 216 tiered servers, with `+noise`, for 90 to 300 s, on seeds that nothing was tuned on. The floods are from `9c0b9911`, with default shedding.
The [costs](dealing-servers-to-models.md#the-final-figures) are from `37eebaf1`, and the [loads](more-from-small-pools.md#the-final-figures) from `20671627`, with none.

| Aim | Measured | |
|---|---|---|
| Hold load 0.95 of `target` for all | [At load 0.95](twelve-models-at-the-limit.md#on-new-seeds), twelve were 97.56% and 98.35% good. At 0.9 they were held for all on two seeds of three. One model is held for all at load 1.15 | Missed |
| Hold 40 models for all at load 0.6 | Over ten minutes, 99.43% good, and 97.4% for the worst model | Met on one seed. Over three minutes, a surging model misses |
| With 200 models, keep those that have 90% of the requests 99% good | Together they were 99.3% good. The worst of the 27 was 94.7% | Met only together, on one seed |
| Cost 25% less than a pool for each model | `dpp` was held for all at $3,540 and $3,649 for a million good requests. That is 31% and 28% below a setting of `pools` that still failed | Met, on two seeds and against one setting |
| Other tenants stay 97% good through a flood and a dark region | On [two seeds](naming-a-flood-of-long-replies.md#on-new-seeds), they were 96.45% and 98.38% good under long replies, 96.94% and 97.91% under cold prompts, and 97.69% and 98.93% with no flood. Under tiny calls they were 97.85% good, on a seed used for tuning | Missed on one seed of the two |

Larger pools do better. [One region of 1,440 servers](twelve-models-at-the-limit.md#on-1440-servers) was held for all at load 1.05, and 99.20% good, but for only 70 s and with a trial form of the dealer.
