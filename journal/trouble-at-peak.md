# Troubles at peak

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

**What stands in the way of 95%.** The pressure now also halves each second in which requests find room and 15% of the lanes are idle, and a scattered decode pool is packed quickly (below).
Together, on the review's script:

| Simulated, 18 servers | Before, seeds 0 to 2 | After, seeds 0 to 3 |
|---|---|---|
| Good from 10 to 20 s after twice the load | 84, 81, 88% | 100% on all |
| After 5 times | 91, 96, 93% | 94, 97, 97, 92% |
| After 10 times | 85, 87, 80% | 88, 98, 87, 91% |
| Good a second during the surges, on average | 49 | 51 |

These runs are noisy. After later changes to routing, seed 2 gave 97% and 79%. Exempting the lightest tenants from shedding as well gave 90 to 98% and 71 to 97% on the four seeds, and was taken out.
It was meant for a light tenant that was shed beside a flood of long replies, and pricing a reply of known length by that length was enough there.

After ten times the load, the fleet is really full: 10 s later the surge's streams still need 7 servers, where the usual load needs 3 or 4. We forked runs at the end of a surge, on four seeds, three of them tenfold.
They were 86 to 92% good as they were, and 77 to 84% with no shedding, throttle or retry debt at all. Letting in a fixed 70 or 85% of the work gained nothing. On two tenfold seeds, a shedder that ignored both tenants' shares and the floor for
each length reached 89 to 96%. So 95% there needs fewer streams admitted during the surge, or less fairness.

## A cold start

Every node of 36 servers is killed for 10 s, at load 0.85 of `peak`. Times count from the restart. About 1,200 contexts must be computed again, which takes the whole fleet 20 to 25 s. New requests were
95% good only after 65 s, for three reasons.

1. **Recoveries were scattered.** Each decoded where it was prefilled, so all 36 servers paid for decode steps, at a tenth of a batch each. A recovery's penalty for decoding on a prefill server now grows with the
   number that wait. Vacating took one server a second, and about two of its streams, since a pod moves only 0.15 s of KV cache at each request. It now asks all strays five times a second, if they are many.
   A stray that prefills also keeps its streams at the edge of their SLO, where they may not pause to move, so it now holds its prefills back for a moment if they can wait.
2. **The shedder wound up** on refusals that no shedding could prevent, and then refused half of the load beside 27 idle servers.
3. **New pods overfilled.** A pod does not know its engine's noise at first, so it took one lucky measurement for a speed-up. It now believes one only after 20 measurements. In a minute of a filling fleet, that cut the
   streams that fell behind from 186 to 6, of 6,400 (with 8 measurements).

| Simulated, seed 1; the kill came after 50 to 70 s | Good at 25 s | At 35 s | At 45 s |
|---|--:|--:|--:|
| Before | 22% | 42% | 56% |
| No recovery decodes on a prefill server, if it has a choice | 26% | 73% | 85% |
| Without that, but vacating several at once, holding prefills back, and letting go beside idle lanes | 24% | 99% | 99% |
| All | 41% | 100% | 100% |

Seed 3 was 98% good at 35 s, and from 93 to 97% after that. In one live run of the same fleet, on three cores, requests were 88% good from 40 s after the kill, and 99% from 45 s. In a second, by another hand, they were 97% good from 40 s.
`target` has more context to compute, and in one run of an earlier version it was 90% good only after 50 s.

These lost:

- **Not counting refusals while many recoveries wait.** One tenant could then turn shedding off, by hanging up and resuming.
- **Counting on fewer streams to end before a promised one starts.** We first blamed that for the overfilling, and one run agreed, by luck. Using the measured rate of endings doubled the late streams.
- **Ending the throttle beside idle servers too.** It made no difference on two seeds.

## Nodes that stutter

A fifth of the nodes are frozen half of the time. The review froze them every 100 ms, which can lock onto frames that go every 200 ms, and hide most of the harm: we measured a p99 gap of 224 ms that way.
So each freeze now lasts from 25 to 75 ms. A shorter default interval would cost every fleet CPU and packets. Instead, a pod sends at 0.8 of the interval while its own timers are often late, or
a scheduler says that its are. A node that is turning work away for want of CPU does not ask for that.

| Live, 250 requests/s, one run each | p99 gap, calm | Stuttering | Schedulers' cores then | Pods' |
|---|--:|--:|--:|--:|
| Always 200 ms | 211 ms | 253 ms | 1.08 | 0.40 |
| 160 ms while nodes stutter | 212 ms | 226 ms | 1.15 | 0.42 |

It takes a few seconds to notice, and the first 5 s had 245 ms. One stuttering scheduler makes all of its pods send sooner, to the other schedulers too.

## The cost of fair shares

With 10,000 tenants and 137 requests/s, one scheduler's admission took 74 microseconds a request in the simulator, of which the reviews were 26. Adding grants in place, and finding the rivals once a second, made that 62 and 23.
Half of the reviews is the sample of 500 running streams. A smaller one would blur the shares that refusals depend on, to save about a five-hundredth of a live request's CPU.

## Scrapes

With 200 models, Prometheus's library took 200 ms of CPU for 30,000 lines. Cached templates write the same bytes in 14 ms. Rendering in slices was not built: it saves no
CPU, and hundreds of slices behind an overloaded scheduler's turns of 40 ms would outlast a scrape's timeout.
