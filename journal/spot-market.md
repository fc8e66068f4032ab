# How hard the spot market hits, and what a preemption costs

**Problem.** Sizers can be compared only on a market that is the same for each, and about as harsh as a real one. Too calm a
market rewards having no headroom, and too harsh a one fails them all.

## The market is a list of events

The emulated cloud has no will of its own. Prices, reclaims and stock-outs are drawn from the seed beforehand, and
applied as events. The other option was a cloud that draws as it goes. Then two sizers would meet different markets, a
trace would need a switch to hold the market still, and the hindsight bound would have no future to read.

## One zone or the whole region

SkyPilot's traces give a median of 0.44 losses per instance-hour. In their six multi-node traces a drop takes 50 to 86% of
the machines on average, and 23 to 72% of drops take all of them.

Our first market applied that to a whole region at once. In the fluid model (scale 0.1, three seeds) `dpp` then held the
load on one seed and `threshold` on none, and even a hindsight plan that kept one region in reserve was only 23% cheaper
than `fixed`. That sent us back to the data, so note that **the market was changed after we had seen it hurt us**.

Each trace is of one *zone*, and several zones of a region were recorded together. When one drops, another drops within the
same sample this often:

| Traces | Sample | Chance |
|---|---|---|
| one node; us-east-1, us-east-2, us-west-2 | 10 min | 0.12, 0.10, 0.07 |
| one node, 1 and 8 GPUs; us-west-2 | 10 min | 0.15, 0.28 |
| one node; us-east-1, us-west-2 | 32 s | 0.00, 0.15 |
| 16 nodes; us-west-2 | 5 min | 0.37 |

So a region is now three zones, each joining a drop with chance 0.25. The loss rate is unchanged: reclaims are twice as
frequent and half as large. It is still possible to lose a whole region, and with few pods it is common.

Assumed: a tenth of losses come with no notice, a few pods at a time; spot is sold out for 300 s on average after several
zones drop (the traces' medians are 1,500 to 4,650 s for one zone, but our day is compressed); 2% of boots fail.

`fixed` rents only spot, so a stock-out leaves it short. Letting it fall back to on demand would have raised its bill and
flattered `dpp`.

## Draining at once was worse than waiting

The first simulated days refused 24% of requests for half a minute after a reclaim that the fleet had the capacity to absorb.
We suspected the headroom. It was the drain: at the notice every stream moved, and with no room left in their own region they were
recomputed elsewhere, all together. Yet most would have ended within the notice by themselves.

All of us-east preempted with 30 s of notice, `peak` at load 0.6, scale 0.05, one minute, simulated:

| Streams are moved | Good | Refused | Stalled |
|---|---|---|---|
| at once | 96.00% | 1,204 | 302 |
| evenly over the first half of the notice | 97.76% | 767 | 132 |
| only in the last 12 s | 99.99% | 0 | 3 |

The price is that a pod full of very long streams has 12 s to move them, not 30. What does not move in time fails over.
A pod that the controller retires still starts at once: nothing is short then, and it is billed until it is empty.
