# Recovering 3,000 streams from one lost pod

## The problem

A decode pod with 3,000 live streams is taken away. All must complete exactly. The target for their p99 stall, in the
480-pod fleet, is 2 s beyond the prefill of whatever survived nowhere (here about 50 ms), and 250 ms given 30 s of notice.

A stream's *stall* is its longest gap between deliveries. `--workload preemption` puts 3,000 streams and 20 half-arrived
caches on one pod of the busiest region, beside `peak`. Warm-ups were 3 to 10 s, so caches were cold, and the fleet was busier than
its request rate suggests. Goodput was not yet known, so the table gives the share of lane time in use. One seed each.

## Results

| | Pods | Other requests/s | Lanes busy | Completed of 3,020 | Stall p50 | Stall p99 |
|---|---|---|---|---|---|---|
| No failover, simulated | 48 | 1,400 | 72% | 0 | | |
| No notice, simulated | 48 | 1,400 | 73% | 3,020 | 1,964 ms | 2,549 ms |
| | 48 | 1,700 | 86% | 3,020 | 2,111 ms | 2,878 ms |
| | 480 | 14,000 | 70% | 3,020 | 1,422 ms | **1,808 ms** |
| | 480 | 16,400 | 80% | 3,020 | 1,456 ms | **1,778 ms** |
| No notice, live | 9 | 110 | 49% | 3,020 | 2,093 ms | 4,213 ms |
| | 9 | 110 | 49% | 3,020 | 2,573 ms | 4,075 ms |
| 30 s notice, simulated | 9 | 110 | 40% | 3,020 | 204 ms | 233 ms |
| | 48 | 1,400 | 71% | 3,020 | 204 ms | 237 ms |
| | 480 | 14,000 | 68% | 3,020 | 204 ms | **245 ms** |
| 30 s notice, live | 9 | 110 | 38% | 3,020 | 299 ms | 913 ms |

The live runs shared a machine whose 32 cores were all busy.

## Without notice: a second of silence, then the recompute

All streams are placed again between 1.0 and 1.5 s after the loss, and up to 91% of their context is found at the pods
that prefilled it. The rest, mostly the reply so far, is about 90 lane-seconds. That is a moment's work for a region of 80
pods and over a second's for a region of 8, which is why the small fleets miss the target.

We guessed that spreading it over other regions would help them. It does not. A pod declines a recovery that would wait
longer than a limit, which sends it elsewhere (48 pods, 1,400 requests/s):

| Longest wait | Went abroad | Context found | Stall p99 |
|---|---|---|---|
| 0.25 s | 499 | 80% | 3,882 ms |
| 0.5 s | 299 | 85% | 3,546 ms |
| **1 s** | 246 | 86% | **2,549 ms** |
| 3 s | 0 | 91% | 2,754 ms |

A stream that leaves its region leaves its prefix behind, and recomputes about ten times as much. The limit stays at 1 s.

Noticing sooner would save up to half a second. We did not try it: a live pod that is merely kept off its core would
then lose all its streams.

## With notice: slower is better

A stream is handed over with its cache, just after a frame, so it should lose only a step or two. At first a draining
pod asked for 1,500 moves a second, and the p99 stall was 483 ms (48 pods, overloaded). Our reading is that a pod which is
sent a thousand streams at once has its spare lanes in prefill chunks of up to 1.5 s, so every stream on it steps slowly
until they end. Now a pod aims to be empty in half the time that it has left, at no fewer than 200 moves a second.
The load was lowered at the same time, so the gain is not all the pacing's.

What is left is the ordinary gap: 200 ms between frames, and up to one step more after a first token.

## Two things that misled us

- The scenario keeps other traffic off the doomed pod, so the controller saw an idle decode pod and began to turn it into
  a prefill pod, moving the crowd away early. Roles are now fixed while the scenario is staged.
- The first two live runs with notice showed a p99 of 3,259 and 5,044 ms. The history put every gap over 350 ms at the moment when
  the crowd *finished*, 13 s or more after the pod had gone, and requests of every region stalled. It was the load generator, judging thousands of
  replies in one go. It now judges for 5 ms at a time. The longest gaps, up to 0.95 s, are still at the finish, and we have not found whose they are.
  During the moves, the longest was 350 ms.

## A regression, found by measuring again

Later we raised the rent on a second copy of a prefix, and cut a region's prefill pods from 20 to 4. Both were judged on goodput
alone, and no test asserts a stall. Running this scenario again showed the target missed. 480 pods, seed 11, simulated, cold as before:

    lanternfall sim --fleet lanternfall --workload preemption --load 0.82 --warmup 10 --seconds 17 --seed 11
    lanternfall sim --fleet lanternfall --workload preemption-with-notice --load 0.82 --warmup 10 --seconds 47 --seed 11

| | Requests/s | Lanes busy | Completed of 3,020 | Stall p50 | Stall p99 |
|---|---|---|---|---|---|
| No notice, `b8437fe` | 16,100 | 79% | 3,020 | 1,734 ms | 2,412 ms |
| and at `--load 1.03` | 20,200 | 98% | 3,020 | 2,005 ms | 2,530 ms |
| No notice, with the fix below (`033f262`) | 16,100 | 78% | 3,020 | 1,469 ms | **1,762 ms** |
| and at `--load 1.03` | 20,200 | 97% | 3,020 | 1,806 ms | 2,180 ms |
| 30 s notice, `b8437fe` | 16,300 | 78% | 3,020 | 205 ms | **246 ms** |

Load 1.03 is 80% of goodput by rate, but with cold caches it fills the lanes. Load 0.82 keeps them about as busy as a warm fleet
at 80% would be. With full lanes the target is still missed, by about 0.1 s. A warm run of this size was too slow to make.

**Wrong guess.** We suspected the prefill pods, since the crowd's contexts now survive on only four. It was mostly the rent. At a rent
of 1 a fetch costs as much as recomputing, so recoveries queued at those few holders, for the whole second that a pod allows, while
the region's other lanes could have taken them. One region of 80 pods, about 90% busy, seed 1:

| | Stall p99 |
|---|--:|
| As it was | 2,446 ms |
| With 20 prefill pods again | 2,293 ms |
| A recovery's delay costs 20 times as much | 1,972 ms |
| **A recovery pays only the rent for transit, 0.15** | 1,886 ms |
| Rent 0.1, and its delay costs 5 times as much | 1,884 ms |

On seed 2 the chosen row went from 2,022 ms to 1,270. It changes no plan while nothing fails.

## Three failures, live

    lanternfall bench --fleet servers-tiered --scale 0.025 --shed 0 --workload preemption --warmup 45 --seconds 60 --seed 4111

These ran live on one 32-core machine, alternately, on seeds 4111 to 4113. The first two had 216 servers and about 500 requests/s;
`stale-directory` had `--load 0.8 --warmup 60 --seconds 45`. Caches were still filling, so most misses were refusals. `herding`
brings its own fleet, whose link is what is loaded. No reply was wrong or lost, and no limit was exceeded.

| Good requests | `5f4403d7` | **`112eb2c5`** |
|---|---|---|
| A decode server with 168 watched streams vanishes | 98.2, 97.5, 98.7% | 97.7, 97.1, 97.9% |
| The longest pause of those streams | 0.24, 0.24, 1.29 s | 0.26, 0.24, 0.25 s |
| Schedulers hear of evictions 5 s late | 98.4, 96.4, 99.5% | 98.6, 97.8, 99.6% |
| Thirty schedulers share a link that collapses | 318 of 318 | 318 of 318 |

Simulated, `--workload evacuation` is 99.8 to 100% good on two seeds. On one of them it is 97.3% with `--policy no-crossing`. [The journal](evacuating-a-region.md) has the method.
