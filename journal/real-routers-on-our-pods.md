# Letting other routers drive our pods, fairly

**Problem.** Our baselines are re-implementations, and the CPU target was set against peers that relayed one token an
event. Both needed checking against the real programs. The results are in [docs/peers.md](../docs/peers.md); all figures here are live,
on 32 cores that were shared with other work.

**Where the door goes.** A second entry into the pod's core would have to be kept in step with the first. Our own
front door would give routers signed ids, and so our resume. Chosen: a tiny scheduler in the pod's process, which sends
ordinary offers under the pod's own name. The core did not change, so any policy's pods can stand behind it.

**Wrong guess: that we would use half of the best peer's CPU.** Peers had measured 11–27 ms a request. At the same tokens
per event smg takes 2.4–2.7 ms on chat traffic and we take 2.3–2.7; on fixed requests, 3.1–3.9 against 2.6–3.4. Most of the
expected gap was batching, which a pod can give to any router. What remains ours is tokenising within the same budget.

**Four ways in which the first comparisons were unfair or wrong.**

| Tried | Measured | Now |
|---|---|---|
| No `/tokenize` at the door, since vllm-router sends every prompt to every pod's | Its CPU fell from 5.1 to 4.4 ms, but its hits fell from 44% to 35% and its goodput from 238 to 172 | It is served |
| The decode pod makes a hand-off's last, partial block again | That is 20 ms of the scarcest lanes for each request. smg was 76% good at 159 requests/s (seed 0); with the prefill pod doing it, 99% at 156 (seed 1) | The prefill pod does it |
| Four runs at once beside other load tests, judging replies as they ended | Every contender collapsed at 143 requests/s in the same ten seconds; we were 1% good at 244. In simulation the same rate gives refusals and 67% good | Replies are judged afterwards, and each run records its lag and the load average |
| Steps up to 209 requests/s | We and smg both held the top step | Steps go to 272. We still held that twice, so they should go higher |

**It found a delay of ours.** On pods that take no time our first token took 9.9 ms, against smg's 6.1 and Dynamo's 5.0.
Schedulers gathered frames for 4 ms, first tokens included. Without that wait: 4.1–5.2 ms against smg's 4.7–7.3.

**Not settled.** With prefill pods, the routers' goodput follows the machine's load: smg held 156 at a load average of 40,
85 at 75, and 61 at 57; on stock pods it once failed the lowest step. Seed 0's router runs were repeated after the second
fix above (before it: vllm-router 107, smg 107, smg on stock pods 134), and three of seed 2's were run late, because a port clash
stopped the series. That mode needs a quiet machine. The routers were not tuned, and neither was given cache events.

**Why steps.** A search for the highest held rate takes some five runs for each of 30 cells. One rising run gives a
ranking in two minutes, at the price of figures too high to compare with a ten-minute run's.

**A tool's own slip.** guidellm once reported 199 of 200 requests, with the last still listed as in progress and no error. Its
test allows that one, and counts all 200 at the scheduler instead.
