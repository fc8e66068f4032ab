# Dealing servers to models

## The problem

Twelve models of uneven and shifting popularity share one fleet. The aims were to hold 90% of the load that one model holds, and to cost 25% less than a pool for each model.
[The manual](../docs/controller.md#the-rule-for-models) has the rule. **The figures of the trials that chose its first weights were lost,** so this entry starts from those weights.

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
| **The first weights, with shortage judged against whole pods** | 0.8, 102 | Not held: 98.48% good, and 94.4% for the worst model |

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
