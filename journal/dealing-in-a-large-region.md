# Dealing in a large region

## The problem

In [a live region of 1,440 servers](one-region-live.md), the dealer had cut the busiest model to 372 pods at 35 s, of the 590 that it needed. It made about 900 changes of model in 280 s.
A surging model was 82% good while 96 pods were idle.

The simulator takes about ten seconds for each second of that region, so we tried one region of 240 servers at load 1, on seed 61, with `+noise` and default shedding. It was worse. The
busiest model fell from 77 pods to 36, of the 93 that it needed. Every simulated figure here is from one run.

## The start

We had guessed that cold caches made the fleet look flooded. They do fill it, but the controller believed in a demand of 330 servers, and in 31 busy pods of a model that had about 20.

**A cell's work was counted more than once.** The controller believes whichever of a cell's schedulers hears the most pods. While pods come and go, that changes several times a second, and each new
reporter added its whole last second again. So changes of model made the fleet seem short, which made more changes. A new reporter now adds only the time since the last one reported.
The fluid model has one scheduler in a region, so no test could have seen it.

**A deep shortage was put on the largest model.** That rule was meant for a flood, but it also fired when every model asked too much, as in a cold start or a burst. Now each model keeps the pods that it has a use for.
One that has few may claim its share by demand, up to an equal share of the fleet. We did not try weighting by each model's usual demand, which a restarted controller would not know, and which a long flood would become.

| From 20 s to 145 s | Good | Changes since the start | The busiest model's fewest pods |
|---|--:|--:|--:|
| As it was | 78.3% | 164 | 36 |
| Work counted once | 90.8% | 120 | 67 |
| **That, with the new rule for shortages and an early form of the forecast below** | **92.3%** | **85** | **80** |

Caches are still cold then, and demand is about 105% of the fleet. In the fluid model, doubling all demand on 432 servers used to take 90 of the largest model's 192 pods, and now takes under ten.

## The surge

For this we drove the real controller with the fluid model, at 1,440 servers, with the workload's own counts of requests for each second and noise on their work. Figures are means of seeds 61 to 63. That fleet is
nearly full, so only the differences matter. Each row adds to the one above.

| | Changes in the first 120 s | In the next 480 s | Good | The surging model's first minute |
|---|--:|--:|--:|--:|
| As it was | 451 | 1,114 | 98.13% | 85.5% |
| The new rule for shortages, and no projecting of a rise that most models share | 329 | 958 | 98.24% | 85.4% |
| So a model's own rate need stray only 3% to be believed, where 7% was needed | 336 | 1,047 | 98.32% | 87.2% |
| A rise is read from the last 3 s, where it was 8 s | 328 | 1,068 | 98.35% | 90.4% |
| **A full fleet provides for 19 s of the rise, where it was 8 s** | **332** | **1,055** | **98.39%** | **91.9%** |

A change of model takes about 13 s from the order, and not only the 5 s of its restart, so 8 s never caught up. In a coarser run, the rule for shortages made all of the second row's gain at the start, and
shared rises nearly all of the later one.

**Many changes remain.** The shares really move: a surge takes about 230 pods and gives them back, and the first deal is by a guess.

These failed:

- **Headroom for each model of 0.3% of the fleet,** against a surge. The surging model gained 0.9 points, and the fleet lost 0.6.
- **Letting a fifth of the pods change at once,** and not a tenth. Nothing was gained.
- **Reading the last 3 s as a rate.** Reports that came in lumps then hid a rise, and a test of a surge fell from 93% to 83% good. Read as a share of all requests, it is 98%.
- **Believing all of a shared rise at once,** without projecting it, made a tenth more changes. Believing none makes a fleet seem empty in its first seconds of load. So what exceeds 20% is believed.

## The result

At `a137407c`, with default shedding, both of these were held for all through the surge. Replies were cut to end soon after the last request.

| One region | Load, seed | Scored | Good | Worst model |
|---|---|---|--:|--:|
| 360 servers | 0.9, 61 | 150 s after 120 s | 99.53% | 98.8% |
| 720 servers | 1.0, 64, which is new | 150 s after 150 s | 99.23% | 98.6% |

The second made 300 changes in 300 s, and one burst of 10 s in all traffic caused over half of its misses. On 240 servers, just before that commit, load 1.0 was not held: 97.7% were good.

## Small fleets

- **A restarted controller took an idle model's only pod,** since it had never heard that model asked for. For its first five minutes such a pod now goes only to a model that is asked for and has none.
- **A rack counted as one pod, like a server.** On `demo`, which has both, a model could be refused half of its requests while the other kept an idle rack. Pods now count by their lanes. In the fluid model the worse of two
  models went from 17% good to over 97%.
- **Removing a model while a pod loaded it** left that pod restarting for ever under `up`. It started by the machine's newest settings, and then restarted for its own older copy, which still listed the model.
