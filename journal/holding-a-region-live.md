# Holding a region live

**The problem.** The simulator holds the target on 1,440 servers. Live, [8,640 servers were 53% good](where-the-time-goes.md), with one failover for eight requests, and one region by itself was 90 to 94% good.
**It is still not held.** This entry says what each kind of miss was, what we changed, and what is left.

## What the misses were

| Miss | Cause | Evidence |
|---|---|---|
| One failover for eight requests, at 8,640 servers | A loop, in which no pod was suspected. No scheduler could save a resume, so each told its client to move after 1.5 s. Each move ejected a scheduler, and late ones found no attempt to claim | Request lines show legs of 1.65 s, to the 18th and beyond. 60 schedulers had 96,804 resumes and 54,344 failovers, of which 4,001 were false alarms |
| Refusals beside idle lanes, there | 57% were for want of the scheduler's own CPU | Refusals that no admission rule counted. Schedulers slept for 4% of their samples |
| Refusals in one region, about 2% | A model that doubles in 20 s, while a change of model takes 13 s; and pools that are full | In the third run, the two rising models refused up to 22% for 15 to 25 s |
| Streams that fell behind, 3 to 6% | Small delays, and no margin for them | On one machine, they were late by 20 ms at the median and 70 ms at p90, with a first token 160 ms early |
| Failovers in one region, 0.4% of requests | Two thirds are hedges on a pod that stalled, which then keeps its streams | The schedulers' counters |
| 1,056 restarts in 280 s | Changes of model, which [follow the workload](moving-fewer-pods.md) | The controller's log |

**Early frames were sent 15 ms ahead,** which is enough only in the simulator. A live scheduler does not know how long a request waited to be read, and its own loop holds a frame for up to tens of milliseconds.
A server that had just begun to decode was worse off: all of its streams are new, and it could spend only a quarter of their number on early frames. That may be why rising models fell behind most, at 8 to 13%.

**Hosts differ, and stay different for minutes.** Of 193 machines, a quarter withheld under 3% of the time, half under 5.4%, and a tenth over 21%. The two halves of a run correlate by 0.66.

`python -m lanternfall_lab.studies.rough_hosts` adds those things to the simulator. It has the live p99 gap, of about 260 ms, but **only about a third as many streams fall behind in it.** We did not find the rest.

## What we changed

**Early frames now allow for 90 ms, and for the stalls of the pod and of the stream's own scheduler.** A pod may send at least 48 in each interval. They replace the frames that went halfway between the regular ones.
These are means of four seeds of that study, on 144 servers with one model at load 1.08, for 36 s. Runs differ by about 0.3 points. Both rows still had the preference for steady hosts, which lost.

| | Good | Fell behind | Deliveries for each request |
|---|--:|--:|--:|
| Early frames only at the last moment, and none halfway | 95.02% | 2.77% | 85.8 |
| **With the margin** | 96.02% | 1.58% | 86.0 |

Against the old code, with its halfway frames, a first form of the margin took 1.14% to 0.84% in a first form of the study.

**Wrong guess:** that a wider margin could only help. That first form polled a stream again right after its regular frame, which spent the budget on nothing. On two seeds without stalls, 0.57 and 0.45% then fell behind, where 0.25 and 0.18% had.
Now frames for the margin are 75 ms apart, and may use only half of the budget. That gives 0.03 and 0.15%.

Live, on 1,440 servers with 90 schedulers, this is the share that fell behind, by how much the host of the client and its scheduler withheld. Each column is one run, and the second had the flawed first form and all the other changes.

| Withheld | Before | After |
|---|--:|--:|
| 3 to 8% | 2.7% (13 machines) | 1.5% (6) |
| 8 to 15% | 5.6% (3) | 3.1% (8) |
| 15 to 25% | 11.7% (1) | 3.5% (13) |
| All: withheld, and good | 4.7%, 94.0% | 15.7%, 90.4% |

These changes have no figure of their own:

- **The hint to move** waits twice as long with each resume, and is not given for an ending that is saved. A client that nobody can save for now moves at most five times in its first minute, and not about 36.
- **A scheduler with moderate stalls** sends new requests away, and moves its streams only if that lasts. With equal hosts, two such verdicts had caused 935 of 1,038 simulated resumes, and gained nothing.
- **A pod that rests** forgets its stalls.
- **A prefill pod keeps a margin for its own stalls,** where only the decode pod did. Each now allows for two. On five seeds that was worth between -0.5 and +0.9 points, so no gain is shown.

## What lost

| Tried | Result |
|---|---|
| A request with time to spare waits for the next reports, where it was refused after 350 ms | 1.45% refused, against 0.80%, on two seeds. The pools are short of prefill, so waiting only changes who is refused |
| That, and a busy scheduler keeps all of its retries | 96.9% good, against 97.7% |
| **The decode pool prefers steady hosts,** and drops a server that stalls much more than others (`005c6c41`) | 96.02% good, against 96.54% without it, and 2 points more of the lanes idle. An earlier four seeds showed no gain either. It did free a decode server that stalled for half of the time, which is now a known issue |
| Steps quicken half as much for stalls | 95.81%, against 96.02% |
| Steps quicken after a pod has lagged, and a full decode server declines small prefills | 95.88%, against 96.02%. Fewer fell behind, and more were refused |

## What stands in the way

1. **Hosts.** A drill's clients share their scheduler's machine. Where that withholds over a quarter of the time, 14% of streams fall behind, and no margin of 200 ms can hide it. On the steadiest machines, 4 to 5% still miss.
2. **Capacity.** Live prefix hits are 62.6%, of an ideal 70%, and the difference is about a tenth of the fleet. Slack for stalls is paid for from the same lanes.
3. **A change of model takes 13 s,** and 24 to 35 s if its server must first drain a small pool.

## Forty models

At load 0.6 on 216 simulated servers, seed 9402 was **held for all over ten minutes:** 99.43% good, and 97.4% for the worst model. So the dealer's last change did not break it.
Over three minutes, seed 9401 was 99.43% good too, but its surging model only 88.3%. That model had two servers, and was given a third 24 s after the dealer saw the rise, so a short window is mostly that wait.

## Measured again, with no change aimed at them

| | Measured | Aim |
|---|---|---|
| Twelve models on 216 simulated servers at load 0.95, for 240 s after 180 s | 97.94 and 98.36% good, on seeds 9411 and 9412. A third run was stopped unfinished | Held for all |
| The p99 pause after one of two live schedulers is killed | 2.35 and 2.14 s | 1.5 s |
| One live scheduler under the SDKs' retries, in one run | 362 good a second of 450 offered. Of 2,000, it served 186 in the first 5 s, and 383 in the next 15 | 80% of its capacity |

The scheduler was already overloaded at 450, so its capacity may be higher than 362. Four surviving schedulers, and a region's loss, were not measured again.

A live region at `b291b0a6` was 95.3% good for ten minutes, with a p99 gap of 257 ms, while its hosts withheld 15%. That run was longer than the others, so its caches were warmer.
**Three of its phases missed, and its logs are lost:** a cold start left 16% good for 80 s, a preemption of a quarter of the decode servers left 70%, and twice the load was served at 2,882 good a second, against 3,495.

## The cold start and the preemption, simulated

We ran `target` at load 1 on 144 tiered servers, with 12 models and 9 schedulers, and struck after 90 s. Each variant was forked from the same warm state, on seeds 11 to 14.
A share is of the requests that were judged in that time, which include the interrupted streams. With no fault, two of the seeds were 96.8% good.

**The simulator has the cold start too,** though its schedulers never lack CPU. Under 5% were good for 25 s, and 84 and 91% after 90 s. It has three causes.

1. **Every running stream is computed again before any new request starts.** That is by design, and takes about 20 s of the whole fleet. Caches are then cold. The shedder is not to blame: it refused under 120 of about 8,500 in the first 25 s.
2. **Nearly every prefill server kept one to four recovered streams, which halved its speed.** They were told to move them, but the decode pool declined about 95% of those migrations, because a new stream would have delayed its own queued recoveries. **This is fixed:** a server that is wanted by recoveries no longer declines a migration for the sake of its queue.
3. **Schedulers make over 20 times their usual plans in the first 5 s, and still 10 times after 25 s.** At first those are for resumes, and later for new requests, each of which is planned about 12 times before it is refused.
   A live scheduler has no such CPU to spare, which may be why the live region took much longer. That is inferred, and not fixed.

| | Servers' worth of prefill, 5 to 10 s after a cold start | Good in the minute after it | Good in the 50 s after the preemption | Streams that stalled in those 50 s |
|---|--:|--:|--:|--:|
| Before | 67 to 69 | 24.4, 19.3, 21.4, 21.7% | 87.5, 81.7, 84.5, 91.2% | 45, 87, 58, 37 |
| **Migrations pass queued recoveries** | 109 to 112 | 27.9, 24.8, 25.9, 29.4% | 87.2, 81.7, 85.7, 91.6% | 47, 122, 69, 43 |
| A recovery never decodes on its prefill server if the pool can be asked | 105 | 28.8, 24.6% | Not run | |
| Both | 113 to 114 | 30.3, 25.0% | 85.8, 78.8% | 175, 459 |
| The third row's rule, only on servers that already mix a recovery with streams | 72 to 73 | 27.8, 24.1% | Not run | |

So the fix brings recovery about 5 s forward, and no more. It leaves the preemption as good as it was, with a few more stalls.

**The preemption cannot be 98% good at this load.** It takes 11 of the 144 servers from a fleet that already refuses 2.5%. Its worst 5 s were 52 to 74% good, with about five times the usual plans.
The live region's worst 5 s were 21% good, and the simulator does not explain that difference.
