# Dealing servers to models

## The problem

Twelve models of uneven and shifting popularity share one fleet. The aims were to hold 90% of the load that one model holds, and to cost 25% less than a pool for each model.
[Its last sections](#what-the-dealer-does-in-each-case) have the rule. **The figures of the trials that chose its first weights were lost,** so this entry starts from those weights.

All runs are simulated, one each: `target` on 216 tiered servers, with `+noise` and no shedding, for 300 s after 150 s. That covers one model's climb from 2% to 20%, but is half as long
as a headline figure should be. Streams still running 30 s after the last request were judged on their tokens so far. A run takes a quarter of an hour, so we stopped most once they had failed.

## The load: missed

One model was held for all at load 1.15 (seed 101, 99.81% good), and its limit may be higher. Twelve were held for all only at 0.8, on the tuning seed, which is 70% of that.

| Dealer | Load, seed | Result |
|---|---|---|
| The first weights | 0.8, 11 | Held for all, narrowly: 99.06% good, and 95.3% for the worst model |
| The same | 0.9 and 1.0, 11 | At 120 s the largest model missed 21% and 33%, and the others about 2%. Stopped |
| Shortage judged against whole pods; each pool wastes 1.2 servers; no second region in a full fleet | 0.85, 11 | 0.5% missed before the surge, and 2.6% in it. Stopped |
| The same, with more spare lanes and a heavier debt | 0.9, 11 | 4.3% missed at 90 s. Stopped |
| Second regions again, with the debt as at first | 0.85, 101; 0.8, 102 | 0.6% to 0.7% missed before the surge, and up to 2.8% in it. Not held |
| That, with debts allowed to reach 8 | 0.85, 101 | 1.05% missed before the surge, and a test of idle models failed. Stopped |
| The first weights, with shortage judged against whole pods | 0.8, 102 | Not held: 98.48% good, and 94.4% for the worst model |

**A full fleet was taken for a flood.** The largest model bears a deep shortage, and depth was measured against capacity less the waste of about 35 pools. At a demand of 206 on 216 servers, the
largest had 77 servers for a demand of 103. That is fixed. So is a second bug that these trials exposed: 12 s of silence from a model's pods cut its estimated demand by 30%.

**Small pools.** We ran one small model alone, which takes under a minute.

| Servers | Load | Good |
|---|--:|--:|
| 7 in one region, with clients in six | 0.8 | 99.45% |
| 5 and 2, in two regions | 0.8 | 97.97% |
| 5, with local clients and the 0.7 s chunks of a large region | 0.9 | 99.41% |
| The same with 0.15 s chunks | 0.9 | 98.04% |
| Those, with streams lending their slack to prefill | 0.9 | 95.81% |

We had guessed that a small pool in a large region suffers from long chunks and from not lending. Both guesses were wrong. A second pool does cost about a server, so we tried doing without.
But a model takes two minutes to reach a new region, and the surging one then filled its only region. Charging pools more did no better on seed 102 than the first weights, for as long as it ran, so those stay.

**What is left.** Twelve caches hit 63% where one hit 69% (on different seeds), and every small pool needs headroom of its own, so we doubt that 90% is reachable on 216 servers. Larger fleets were not simulated.
The worst misses come when the surging model pushes others out of its region, and their conversations start again from no cache.

## The cost

`pools` gives each model its own threshold autoscaler, and never changes a pod's model. It counts refused requests, and sizes a pool over all regions together. A surge of two minutes is over
before a pod boots, and the baseline cannot know which model will surge, so only a high minimum for every pool helps it. These runs are at load 0.7 on seed 101, for 300 s after 240 s.

| Sizer | Servers | Dollars for a million good | Good | Worst model | Held for all |
|---|--:|--:|--:|--:|---|
| `dpp` | about 235 | 3,571 | 99.83% | 99.1% | Yes |
| `pools,target=0.85,min_pods=20,home_pods=6` | about 285 | 4,572 | 97.64% | 81.5% | No |
| The same with `min_pods=23` | about 320 | 4,927 | 98.68% | 89.7% | No |

`dpp` is 27.5% below a setting that still fails. We did not find the cheapest that holds, or vary its other settings. The `dpp` run had trial weights (pools wasting 1.2 servers, and closing at twice the price).
It keeps its room for a surge on top of the whole pods that the models need.

## What bounds the load

These runs came after [the fixes for large regions](dealing-in-a-large-region.md). Replies were cut to end, at the promised pace, 30 s after the last request, which lightens the last minutes a little.

- **Twelve models are more work.** An ideal cache hits 64.2% of their tokens, against 66.6% for one model, since they share no prefix. That alone is 7% more prefill. At load 0.9, which is 78% of one model's, the pods
  reported a demand of about 210 of the 216 servers after two minutes.
- **Small pools miss long before they are full.** There are about 36 pools, many of two to five servers. At load 0.8 the two largest models missed under 0.2% of their requests with over 90% of their pods in use,
  and the others missed 1 to 8%. A third of all lane time was idle.
- **A surge is over before its model has a new region.** It fills the two that it has, and pushes other models out.

Only the last two are the dealer's. These are at load 0.8 on seed 11, for 200 s after 120 s, and each row adds to the one above. Differences of 0.1 points may be chance.

| Dealer | Good | Worst model | Held for all |
|---|--:|--:|---|
| `a137407c` | 98.60% | 94.3% | No |
| Up to 3 spare lanes for each model, where it had 0.8 | 98.82% | 94.3% | No |
| A pool loses 0.35 lanes of capacity, not 0.7, and the rest is only a price. That favours the models with six pools less | 98.80% | 95.8% | No |
| Regions are chosen for the whole of a rise over 130 s | 99.03% | 97.2% | Yes |
| **The same over 220 s** | **99.14%** | **97.1%** | **Yes** |

One region of 360 servers was 99.53% good both before and after these changes.

## Floods

A flood fills whatever its model is given, so that model always seemed full, and kept pods that the others needed. The table has the other tenants' good share, with a region dark and default shedding.

| What of a flood counts as its model's demand | Cold prompts, seed 11, 150 s | Long replies, seed 6002, 300 s |
|---|--:|--:|
| All that it is granted, as before | 96.4% | 90.6% |
| Nothing | 98.1%, with the new rule for shortages too | 87.1% |
| **Only its running streams** | Not run | **91.5%** |

We first shipped the second row, having tried only cold prompts, where it also gave 98.0% on seed 6001. But streams cannot give way, so it took pods from a model whose pods they still filled.

Long replies are still not held off. Such a flood takes about 35 s to name. By then it had drawn up to 23 pods to its model and started streams of five minutes, and then the dark region took a sixth of the fleet.
Curing that needs it named sooner, or its streams paused. [It was later named sooner](naming-a-flood-of-long-replies.md).

## The final figures

All are for 300 s, with replies cut as above. Load and floods had 150 s of warm-up, and cost had 240 s, at load 0.7. `pools` had `target=0.85,min_pods=23,home_pods=6`.

| | Seed 6001 | 6002 | 6003 |
|---|---|---|---|
| Load 0.8: good, and the worst model | 99.19%; 94.99%; not held for all | 98.53%; 94.9%; not held | 99.02%; 95.4%; held for all |
| `dpp`: dollars, good, and the worst model | 3,540; 99.75%; 98.1% | 3,649; 99.79%; 99.1% | |
| `pools` | 5,122; 98.56%; 89.9% | 5,068; 98.09%; 90.8% | |
| Others under cold prompts | | | 96.97% |
| Others under long replies | | | 92.86% |

We had no core time for the empty cells, for tiny calls, for one model's load on this code, or for finding the load that twelve hold on every seed.

## What the dealer does in each case

A pod runs one [model](../docs/models.md) at a time. Under every sizer but `pools`, the controller deals its pods out to the models.

| When | What happens |
|---|---|
| A fleet starts | Simulated pods are dealt by each model's `share`, after two decode pods for each. Rented engines start evenly divided |
| A model's demand rises | It gains pods within about 20 s in the regions that have it, and within about 130 s in others |
| A model is seldom used | It lives in one or two regions, near its clients, and its requests travel |
| A model with no pod is asked for | It gets one, which `dpp` rents if need be. Until then, or with `fixed`, [rare models take turns](../docs/models.md#more-models-than-pods) |
| A model has had no request or open stream in 5 minutes | It keeps a pod or two while the fleet has room, and otherwise only its `min_pods`. A restarted controller begins those minutes again |
| A model is added | It gets its `min_pods`, or a pod or two if there is room. An alias brings it more only once requests come, so set `min_pods` first |
| A region goes silent | Its pods are left alone, and a model that lived only there is loaded elsewhere |
| Demand is a quarter above capacity | Each model keeps the pods that it has a use for. One that has few can still gain its share by demand, up to an equal share of the fleet |

To change a pod's model, the controller drains it, and the provider restarts it with an empty cache. A simulated pod
takes 5 s for that if another pod of its region runs the model, and otherwise 120 s. A real pod is ended, and a new one is
started with `LANTERNFALL_MODEL` set, so every change takes a boot. Engines that the fleet file lists by URL keep their models.

The pod counts minimise the sum of four costs (`controller/sharing.py`): missed work, which gives each model headroom of about the square root of its load; forwarding to other regions;
the overhead of each pool, about two servers; and a price for each change, which stops thrashing and is higher in a fleet of over 300 pods.

## Capacity inside a geography

Schedulers report bound demand to the controller. The sizer rents its share of the fleet inside, whatever that costs, and each model
that is asked for there is dealt a pod there, which it keeps for five minutes. Fair shares are of the whole fleet, so one tenant within its share can fill a small
geography, which `max_streams` bounds. A full geography causes no shedding.
