# Moving fewer pods

## The problem

In [a live drill of 2,592 servers](where-the-time-goes.md), the dealer changed the models of 1,668 pods. Each was out of service for 12 to 15 s and lost its cache. We guessed that noisy reports made it thrash.
That was mostly wrong: every large wave in its log matches one of the five bursts or the surge of seed 7602.

| When | Changes | Cause |
|---|--:|---|
| Before the load | 101 | Small models gathered into fewer regions, which costs no request |
| The first 93 s, at half to nine tenths of the load | 168 | Headroom was evened out, mostly from the largest model |
| The next 138 s | 1,123 | Bursts and the surge. One model gained 432 pods and another 308 |
| After the load | 276 | Demand vanished unevenly, which costs no request either |

Following each model's share exactly would take 959 changes. Giving each only its peak demand and 5%, with foresight, would take about 520 (calculated from the fluid model's demand).

## What we tried

We replayed that seed and its ramp in the fluid model, with steps of 1 s and noise on each model's requests and work. Up to the end of the load, the drill's dealer makes 1,302 changes there, and made 1,392 live. Each row is one run.

| | Changes | Good at full load | Worst model |
|---|--:|--:|--:|
| `4c29e711`, the drill's | 1,302 | 96.84% | 91.5% |
| `2cca7e2b`, which projects a new rise 1.8 times as steeply | 1,615 | 96.54% | 90.7% |
| That, with all of a rise provided for 20 s ahead, where it was 27 to 55 s | about 1,260 | 96.8% | about 90% |
| 15 to 30 s ahead, and a change priced at 0.62 where it was 0.12 | 1,200 | 96.99% | 91.3% |
| **20 s ahead, and that price** | **1,069** | **96.93%** | **89.8%** |
| 16 s ahead, and that price | 1,017 | 96.85% | 88.3% |

**A rise was provided for long before a pod could be needed.** A burst climbs for 15 to 45 s, so a model that needed 630 pods was given 860, and the surplus then moved again. At 16 s, the test of a surge's first minute fails.

**A change was priced as if its pod stayed for many minutes.** With bursts it stays for about one. Prices of 1 and 1.6 saved a few more changes, but exceed what a pod is worth to a full fleet.
In small fleets even 0.6 failed three tests, such as that an unwanted model gives up its last pod. So the higher price begins at 300 pods, and is whole at 1,000.

## On new seeds

These compare `2cca7e2b` with the result, in one run each. Bursting models can be served a little later than before.

| Seed | Changes | Good |
|---|---|---|
| Fluid, 1,728 servers: 21 | 664, then 383 | 98.17%, then 98.67% |
| 22 | 1,548, then 841 | 96.20%, then 97.79% |
| 23 | 1,248, then 835 | 96.96%, then 98.07% |
| Simulated, 216 servers at load 0.95, for 150 s after 120 s: 8102 | Not counted | 98.81%, then **98.50%** |
| 8103, for 135 s from one saved state | 64, then 60 | 97.32%, then 97.67% |
| 8105, likewise | 100, then 91 | 96.66%, then 97.02% |
| 8104, likewise, with five models at load 1 | 56, then 55 | 98.92%, then 98.90% |

The higher price has run only in the fluid model. What remains is mostly the workload: at a burst's steepest, a tenth of the fleet is changing model at once, and only a quicker change would shrink that.
