# Four troubles at peak

A stress review found each of these with a script. Each figure is one run, on four cores of a crowded machine with no steal time.

## A new pod without the store's majority

The pod's read of the fleet needed a leader, so it exited. Reading the last replica alone would be simplest, but that replica may be stale, and lacks
anything that `publish` handed straight to the nodes. So the replica gives only the schedulers' addresses and one candidate. The pod asks up to eight
schedulers, starts only if one answers, and takes the highest serial of fleet and of settings.

It saves the fleet as it was published. Folding the settings into that copy would raise its serial, so that it could outrank a later change in the store.

## The SDKs' retries

Two retries tripled the refusals, and a scheduler of 430 good requests/s served 11 at six times that. After 2 s of overload, refusals from the headers and from
the queue now forbid a retry. Ranking retries last was not built: once they are forbidden there are none to rank.

| Live, 10,000 tenants | Capacity | At 5 times | At 10 times |
|---|--:|--:|--:|
| Half a core, shared with a busy loop | 184 | 154 | 24 |
| A whole core | 311 | 204 | 53 |

Requests took 1.00 tries each from 5 s on, so retries are gone, but the goals of 80% and 50% are not met. In a profile at ten times, reading and refusing took nearly half
of the samples in which the scheduler ran. Reading refused bodies 128 KB at a time showed no gain, and was taken out. A cheaper refusal is still needed.

## Letting go after a surge

The shedder's pressure fell on a timer. Dropping it would leave the next pulse to build it again, so it stays, and a floor lets in as much work as was served during the surge.

| Simulated, 18 servers | Before | After |
|---|---|---|
| Good from 10 to 20 s after 2, 5 and 10 times the load | 80%, 65%, 49% | 100%, 97%, 86% |
| The same after 5 and 10 times, on two more seeds | 58 to 66%, 49% | 83 to 93%, 81 to 88% |
| Good a second during 10 times, on those three seeds | 29, 44, 42 | 18, 48, 40 |
| Good requests in seven pulses | 3,519 | 3,569 |

What is left after a surge is mostly late, and not refused.
Neither ending the fairness throttle at once nor forgiving retry debt sooner removed it.

In the tests' model of one queue, letting go at once cost short pulses up to 9% of the requests served. Waiting 4 s removed that for lulls of 5 s, and ending the floor within
the second halved it for tenfold pulses. Two shapes of eight still lose 7%, and two gain 4 and 9%. Waiting 7 s missed the goal even after twice the load.

**The 18 was a real loss,** though we first took it for noise, since the floor is not in force during a surge. Eight new seeds showed it in seven. The tenfold surge comes 40 s after the fivefold one.
From a calm start it got 42 good a second (six seeds, and the same with the floor on the two that we ran), so the loss came from what the last surge had left. On two seeds that we logged, the pressure was still at 2 and 3 of 4 when it began.
The pressure is now dropped once a surge has ebbed for 20 s and requests find room. No other wait was tried, and we did not trace how the old pressure did its harm.

| Simulated, mean of seeds 11 to 18 | No floor | The floor | The floor, and dropping the pressure |
|---|--:|--:|--:|
| Good a second during 10 times (worst seed) | 42 (34) | 33 (18) | 44 (38) |
| Good from 10 to 20 s after it | 54% | 94% | 91% |
| Good requests in the whole run | 8,440 | 8,820 | 9,020 |

## Scrapes

With 200 models, Prometheus's library took 200 ms of CPU for 30,000 lines. Cached templates write the same bytes in 14 ms. Rendering in slices was not built: it saves no
CPU, and hundreds of slices behind an overloaded scheduler's turns of 40 ms would outlast a scrape's timeout.
