# Disaggregating lanes, not pods

**Problem.** A decode step costs a lane 23 ms before it carries anything, which is 47% of a 50 ms step. So every lane
that decodes should be full. With whole pods for each role that needs the right split, but the right split is 27%
decode on `peak`, 14% on Mooncake's conversations and over half on short chats. It moves with the hit ratio, a role
change takes a drain and 10 s, and a region of four pods can only choose 25%, 50% or 75%.

**Options.**

1. *Whole pods, with a tuned split.* What the published systems do. See [docs/policies.md](../docs/policies.md) for how they fare.
2. *Mix prefill chunks into every decode step,* as a stock colocated engine does. Every lane then pays the 23 ms.
3. *Pack streams onto as few of a pod's lanes as keep pace, and run prefill-only iterations on the rest.* Memory is
   pooled over a rack's lanes, so a stream can change lane for nothing, and the split follows the load within a step.

**Chosen: 3.** It is within the cost model, whose two kinds of iteration belong to a lane and not to a pod, and
it is how MLPerf's NVL72 entry divides one rack. It is part of the engine, so every policy gets it: the
`colocated-packed` baseline is an ordinary cache-aware router on top of it, and is by far our strongest rival.
A prefill rides in decode steps, and slows them, only when decode needs every lane.

**Then what are prefill pods for?** A request that is prefilled on one pod and decoded on another holds its context
twice while it decodes. One region of 8 pods, `peak`, seed 1, 150 s of warm-up and 60 s measured, simulated:

| Decode pods | Load | Hits | Prefill's share of lane time | Good |
|---|---|---|---|---|
| 4 of 8 | 0.92 | 55.0% | 69.8% | 99.73% |
| 8 of 8 | 0.92 | 56.3% | 68.8% | 99.92% |
| 6 of 8 | 0.98 | 55.5% | 71.9% | 98.81% |
| 8 of 8 | 0.98 | 56.0% | 71.3% | 99.49% |

So on this hardware separate prefill pods *cost* about 2% of goodput at half the fleet, and 1% at a quarter. What the
second copy buys is a context that survives its decode pod. The target fleet keeps a quarter, and the controller only
ever turns prefill pods into decode pods. Separate pods matter where the two roles want different hardware, as in
`small-kv`.

**Wrong guess.** Our first comparison, on six regions, showed no difference between half and all (54.2% and 53.9% hits).
The planner was then charging so little for a duplicate that it moved caches about anyway. It took the colocated
baseline beating us by four points of hit ratio to show it.

**The part of a lane.** Decode needs, say, 7.3 lanes, and rounding up wastes the rest of the eighth. Lanes now take 7
while recent steps are ahead of the target pace and 8 while they are behind. At 0.96 load on 24 pods, idle lane time
fell from 2.9% to 1.6% (simulated, one run each).

**Later: one prefill pod in twenty.** On 24 warm pods at 1,237 requests a second, a quarter of prefill pods hit 55.6% with 0.5% of
lanes idle, and none hit 56.8% with 1.6% idle (simulated, one run each). That is about 2% of goodput, twice what we had found on
one region, so the target fleet now has four prefill pods in each region of eighty, and none at a tenth of the size. The price is
that fewer contexts have a second copy when a pod is lost.

**Not built: slower steps for streams that are ahead.** A first token usually beats its limit by a second, and spending that on
60 ms steps would pay the fixed cost less often. On paper it saves 5% of decode, so 1.5% of lane time, less the memory that is held
longer. It would also leave every stream at the edge of being late.

**Longer iterations** cut prefill's fixed cost from 4.2% of its time to 3.7%, for 0.1 point of good requests at the limit. They
make a recovery wait up to twice as long for a lane, so they were left.
