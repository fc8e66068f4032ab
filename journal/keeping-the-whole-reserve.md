# Keeping the whole reserve

## The problem

`dpp` was 15% cheaper than the default `threshold`, but the comparison was not at equal service. After twenty calm minutes it kept room for a surge of only 25%.
In the simulator it lost one day of three, after a reclaim of 82% of a region. In the fluid model it did not hold a first surge of 45%.

No forecast can mend the surge. A pod takes two minutes to boot, so a rule that holds what `threshold` holds must keep as many idle pods as that does:
0.96 / 0.68 is room for 41%. The only saving left is in where the pods are rented.

## Options

All figures are from the fluid model, for `day` on 216 tiered servers: mean dollars for a million good requests, and days held.

| Sizer | Six seeds, used to choose | Ten new seeds, 4001 to 4010 | Worst minute of those ten |
|---|--:|--:|--:|
| `threshold` (0.68) | 2,583 (6) | 2,865 (10) | 99.4% |
| `threshold,target=0.72` | 2,452 (4) | 2,715 (10) | 97.2% |
| `threshold,target=0.74` | | 2,650 (10) | 96.8% |
| `threshold,target=0.76` | | 2,585 (9) | 93.7% |
| `dpp` as it was: 50%, and then 25% | | 2,426 (10) | 99.3% |
| `dpp`, always 50% | 2,536 (6) | | |
| `dpp`, always 42% | 2,415 (6) | | |
| **`dpp`, always 45%** | | **2,629 (10)** | **99.9%** |

We chose 45%, which keeps a little more room than the default `threshold`. It rents as many pods, 202 on average, for 8% less. It is 1% below the cheapest `threshold`
that held all ten days, and that one has less room for a surge. It costs 8% more than the old rule, which `surge_trial_s` still offers.

## What is not known

- **No whole day was simulated again,** since each takes an hour of a core. The fluid model holds the day that the simulator lost, with a worst minute of 98.4% under the old rule
  against the simulator's 85.4%. So it understates large reclaims. With 42% or 50% kept, its worst minute on that day is 100.0%.
- We still suspect that the reserve counts too long on pods under a long notice, which take no streams in their last 30 s. We did not trace it.

## The worst reclaims, simulated

A day now takes about 95 minutes of a core. So we later simulated only the 15 minutes around each day's largest reclaim, and scored the last ten, with `lanternfall_lab.studies.sizing.worst_reclaim`.
The controller then has twelve minutes or less to gather pods in cheap regions, so this may flatter it. `dpp` held all three, so `threshold` was not run, and dollars were not compared.

| Seed | The reclaim | Good | Worst minute |
|---|---|--:|--:|
| 2003, the day that the old rule lost | 82% of `eu-west`, with 120 s of notice | 99.96% | 99.7% |
| 5001, new | 50% of `us-central`, with 30 s | 99.99% | 99.98% |
| 5002, new | 68% of `us-central`, with 30 s | 99.70% | 97.7% |

## What failed

With the whole reserve, the controller no longer leaves a small region that keeps losing pods, since the reserve covers them. We added the boot that each
preemption wastes to that region's price. At the slowly learned rate that was only a few percent, and moved nothing, so we took it out.
