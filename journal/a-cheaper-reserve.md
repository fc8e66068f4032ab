# A cheaper reserve

**Problem.** On a day that it was not tuned on, `dpp` was 8% cheaper than `threshold`, and missed five times as many requests. On other
traffic it lost a load that `threshold` held. [sizing-rule](sizing-rule.md) blamed the reserve against preemption.
[docs/controller.md](../docs/controller.md) has the rule. [The final figures](#the-final-figures) are below.

## The fluid model was wrong about the one thing that mattered

It charged 30% extra work for whatever was forwarded. That figure came from a run in which the fleet had also shrunk. So we kept the
fleet's size, and only moved it. Simulated, `lanternfall` at scale 0.05, the same demand in every region, 20 pods, the 100 s after 200 s:

| Pods in each region | Hits | Lane seconds a request | Missed |
|---|--:|--:|--:|
| 3, 3, 3, 3, 4, 4 | 60% | 0.31 | under 0.1% |
| 8, 8, 1, 1, 1, 1 | 60% | 0.31 | under 0.1% |
| 1, 1, 1, 8, 1, 8: far from most clients | 60% | 0.31 | under 0.1% |

Forwarding half of all requests cost nothing, since a conversation's next turn follows its cache. The constant had been keeping pods in dear
regions for no reason. It could still be right on a larger fleet, whose links are no wider, so it is now learned.

The same probes, with no shedding, showed three things that the model lacked:

| Finding | Simulated |
|---|---|
| A full fleet needs more work for each request | 0.31 lane seconds at 68% busy, 0.355 at 99%. So 18% of idle lanes are only about 10% of headroom |
| A lost pod's cache is a second loss, which no notice covers | With host memory, losing 4 of 20 pods took hits from 71% to 65%, and work from 0.26 to about 0.31 for 100 s |
| Misses follow the shortfall | Losing 4 of 18 full pods refused 16 to 21% of requests |

## What we tried

Fluid model, `day`, scale 0.1, on seeds 0 to 31 (or to 63). These are the tuning seeds. Compare only within a row, since the model changed between rows.
The count of days held moves by about two from chance alone.

| Change | Dollars per million good, and days held | Kept |
|---|---|---|
| Count the cache that a reclaim takes (tiered), against a lower `V` | 2,147 (31) against 2,255 (31) | yes |
| A pod works until 30 s, 12 s or 0 s of its notice are left | 2,106 (26), 2,066 (27), 2,051 (29) | as prefill only, until 6 s, if the notice is long |
| A launch must repay within 3, 5 or 8 boots (of 64 days) | 2,301 (59), 2,343 (61), 2,394 (62) | 3 |
| Retiring costs a quarter of a launch, or a whole one (tiered) | 2,147 (31), 2,109 (30) | a quarter, plus the cache's worth |
| Expect prices to revert, by their power 0.7 (of 64) | 2,310 (60) against 2,343 (61) | no: a shorter tenure does the same |
| Penalise depth less or more, with `V` to match (of 64) | 2,227 (52), 2,400 (61), against 2,214 (53), 2,343 (61) | no: the same curve |
| No allowance for surges | 2,064 (24) against 2,106 (26) | no |
| Ignore that a full fleet works harder | 2,032 (20) against 2,106 (26) | no |

Most settings only slide along one curve of cost against days held. What moved the curve was knowing more: that forwarding is free,
that cache is lost too, and the next point.

**The sizer could not see its own quota.** A noticed pod counts against its region's quota until it ends. With a cheap region full, the sizer asked for
replacements there, the controller quietly cut the order to nothing, and for AWS's whole 120 s nothing was ordered anywhere. The best
notice gave the longest shortage. We saw it only by reading one day's decisions line by line. The sizer is now told how many pods each region has room for.

**Prefilling through a notice.** Taking new streams for longer only leaves more to move. But prefill is three quarters of the work and leaves nothing
behind. With 6 of 19 pods noticed 120 s ahead (simulated), refusals began 20 s later than before. Short notices are left alone: their
shortage lasts over a minute anyway, and an operator's `drain` should stop a pod at once.

**Not built.** Spreading over zones: the market already assumes that a region's pods stand in three. Handing a retiring pod's cache to its neighbours:
the pods that retire are mostly the whole of a dear region, and cache costs more to send between regions than to compute. Filling the reserve with
`flex` work: the targets exclude it.

## Learning, and its mistakes

- **The usable share.** The latency debt could already buy pods for a fleet that saturates early. But it settles where the fleet just avoids
  missing, with no reserve left. So the share is learned apart. At first one bad slot lowered it, and a 20 s partition would have bought
  pods for an hour; misses must now last a third of a boot.
- **The cost of forwarding** read 0.5 to 0.9 on tiered racks, where the probe above says 0. A region that has just shrunk both forwards
  more and has lost its cache. Such regions are now left out.
- **A cache's worth** was smoothed up from nothing over two minutes, so it was far too low at the first shrink, just when it mattered. The sizer
  then retired all of its surplus in one slot, and on servers `tool-loops` had a minute at 93.6%. The estimate now rises in 20 s, and retiring is paced.
  With a hit ratio near 1 the same figure made a pod dearer to end than to keep, so an idle fleet never shrank; it is now bounded there.

## Servers

We guessed that a one-lane pod must stay 15% idle, by square-root staffing. Simulated, a region's servers pool as a rack's lanes do: they missed about 0.5% at
87% busy and 1.5% at 95%. And their work per request did not rise with load. Both guesses had cost pods.

A region's minimum had been a whole rack, which is half of its servers at scale 0.025. Scaled exactly it is 2, but regions of two servers made 1.5 to 3% of all requests
late, and regions of eight 0.3%. It is now 8 for every sizer. **That is a change to the fleet, made while working on this target,** and it
favours whichever sizer moves pods most, which is ours.

## The baselines

Both get the same notices and the same planner, and were tuned again on racks (fluid, 32 days). `threshold` had been set to 0.8 with strong steering, which held 9 of 16 days. Of nine
settings, the cheapest to hold 31 days was a target of 0.68 with no tolerance, 60 s of cool-down and steering 0.42: $2,417, where `dpp` held as many for
$2,018. None of six settings of `forecast` held more than 28, so its default is a step safer than those. It may now step by 3% of a pool, since one server at a time is too slow.

## One objective

The planner's prices now come from the controller's queues, and the fourth root of the rent is gone. We hoped to remove the planner's own congestion constants
too, and did not: a slot is 15 s, queues in pods come and go within one, and serving must work with no controller. Under `fixed` results are the same to
the bit. We did not measure whether the prices of decode, memory and forwarding gain anything under `dpp`.

## What is still wrong

[safe-sizing](safe-sizing.md) takes up the first three, and measures the prices above.

- **A smaller reserve loses some loads that `threshold` holds.** On servers a leap of 60% cost one minute at 94.6%. No sizer can boot a pod in time, so only idle pods
  hold that, and with flat prices idle pods are all that `dpp` can save on.
- **One region's misses do not count enough.** On `short-chats`, `asia-east` was 94.2% good while the fleet was 99%. We think that its short prompts cannot afford
  the journey. The debt and the cost of forwarding are the whole fleet's; one of each for every region is the next thing to try.
- **Both sizers lose `long-documents` on servers,** we think because they shrink the cache until hits collapse. Neither knows that a pod's memory may be worth more than its lanes.
- **A simulated day is no quicker:** about 40 minutes of a core on servers, and 80 on racks. So several runs were stopped before their end. The fluid model takes a third of the time it did.

## The final figures

The manual gave these for release 0.2.0.

### What foresight is worth, in the fluid model

`day`, seeds 200 to 215: mean dollars, and days held of 16.

| | `servers-tiered`, 0.025 | `lanternfall-tiered`, 0.1 |
|---|--:|--:|
| `threshold` (0.68) | 2,820 (15) | 2,464 (16) |
| `threshold,target=0.76` | 2,544 (13) | 2,302 (15) |
| `threshold,target=0.84` | | 2,176 (14) |
| **`dpp`** | **2,430 (16)** | **2,128 (16)** |
| `foresight` | 2,237 (16) | 1,921 (16) |
| Hindsight | 1,667 | 1,348 |

`dpp` is 46% above hindsight on servers, and 58% on racks. `foresight` is still 34% and 43% above it. So about three quarters of the gap is the price of not knowing the preemptions, and
perfect forecasts would save only 8 to 10%. `foresight` is a policy and not an optimum, and hindsight is spared drains, failed boots and lost cache, so that share is an estimate from above.

On eight days each of `office-hours`, `launch`, `spikes` and `drift`, on racks, `dpp` was 15 to 17% cheaper than `threshold`. It lost one day of `drift` that `threshold` held.

### The curves

These charts are older than the three limits, which added about 3% to `dpp`'s bill. The first is simulated, on seeds 1001 to 1003 at `06ecf24`. The others are 48 days of the fluid model.

![Dollars per million good requests against the share missed, on servers](frontier.png)

![The same for racks, on 48 days of the fluid model](frontier-racks-fluid.png)

![The same for servers](frontier-servers-fluid.png)

### Live

    lanternfall bench --fleet journal/short-day.toml --workload day --load 0.15 --preemptions 1.76 --seconds 900 --warmup 90 --sizer dpp --seed 1002

That is a day in a quarter of an hour on real processes: 18 small pods in three regions, boots of 30 s, 18 price moves and five or six reclaims. `sim` takes the same options. These two runs are older than the three limits.

| Seed | Live: dollars | Good | Worst minute | Held | Simulated: dollars | Difference |
|---|--:|--:|--:|---|--:|--:|
| 1001 | 3,826 | 99.96% | 99.6% | yes | 3,804 | 0.6% |
| 1002 | 4,050 | 99.99% | 99.9% | yes | 4,015 | 0.9% |
