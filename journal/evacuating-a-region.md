# Evacuating a region

Agents on three regions of eight servers lose one, with 120 s of notice (`--workload evacuation`). A noticed pod hands its cache only to its neighbours, which are going too.
So the region kept its conversations to the end, and the other two then had to compute a third of all contexts at once: the minute after the loss was 54% good.

## The design

A pod's report says how much of its notice is left. Where most of a region's pods have one, schedulers close that region to a long context, unless it is a warm turn whose cache is deepest there
and that wins a draw. The odds of losing the draw are 30 s over the time until the pods stop taking streams. Closing a region bars prefill and decode there, but not a fetch from it, so the planner's
search needed no change, and neither did residency. A request that has found no room elsewhere in three tries may use the region after all.

A review's trial gave each conversation a fixed moment to leave, from the hash of its 160th block. That needs a hash that stays the same from turn to turn, which a shorter context lacks.
A fresh draw for each turn needs none, since a conversation that has left has its deepest cache elsewhere, and is never let back.

## Long replies were the hard part

With turns alone, and odds from 15 s, seeds 101 and 103 were 99.6% and 99.8% good, but seed 102 was 91.5%. We guessed that turns were falling back to the region, or leaving too slowly. Forbidding the fall-back changed
nothing at all, and no turn went there after 80 s. Doubling the odds seemed to cure it, but that was luck: the same run after other changes was worse than before.

A trace showed what stayed: dozens of replies that reason for minutes. Their pod moves streams only in its last 12 s, and those that did not fit became recoveries, which go before all new work.
So once every turn leaves, which is with 60 s left, schedulers ask the pods for a few streams every 4 s, and no migration may end in that region.

| Requests that were not good, from one fork at the notice | Seed 101 | Seed 102 |
|---|--:|--:|
| Turns alone | 65 | 879 |
| Turns and streams | 4 | 5 |

## The result

These are simulated with `+noise` and `--shed 0`, for 240 s after 420 s, one run each. About 3% of the replies still ran 100 s later, and are left out.

| Good | Seed 102 | Seed 104 | Seed 105 |
|---|--:|--:|--:|
| `no-evacuation` | 84.7% | | |
| Turns alone, with `no-crossing` | 82.5% | | |
| Turns and streams, with `no-crossing` | | 97.3% | |
| Turns and streams | | 99.99% | 99.84% |

Seeds 104 and 105 were not tuned on. Most of the gain is from leaving in time, and crossing gives the rest: without it, the second minute was 92% good.

## Notices that are not all alike

A test by another hand found three faults, each in the simulator.

| Story | What happened | The rule now |
|---|---|---|
| One cell of two has a notice | Its schedulers counted only their working set, and sent its streams abroad | They count every pod that they know of in the region |
| A pod has 20 s, and its neighbours 60 s | The region was closed to migrations, so the stream stayed until its pod was gone | A region is closed to a stream only if its last pod goes within 12 s of the stream's own |
| A second region has a notice that ends 5 s later | Streams crossed to it, and stalled for up to 2.7 s | The same rule closes it |

One live run had three regions of four servers in two geographies, one cell in each, and 30 conversations of 12,000 tokens, half of them bound. All 386 replies were exact, and no plan of a bound one
left its geography. Turns had all left 40 s into the notice. The eight long replies that began there moved once each, and their longest gap was 1.05 s.

## What is left

- A migrating stream's context is mostly computed again, and its client waits meanwhile. A handover across a link would save that.
- A notice of 30 s closes a pod at once, so nothing is evacuated then.
- A scheduler sees one cell of another region, and takes it for the whole.
