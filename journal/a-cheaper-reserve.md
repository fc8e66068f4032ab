# A cheaper reserve

**Problem.** On a day that it was not tuned on, `dpp` was 8% cheaper than `threshold`, and missed five times as many requests. On other
traffic it lost a load that `threshold` held. [sizing-rule](sizing-rule.md) blamed the reserve against preemption.
[docs/controller.md](../docs/controller.md) has the rule and the final figures.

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
