# Why 432 live servers missed what the simulator held

**Problem.** `servers-tiered` at scale 0.05, with `outages` at load 0.83, was 99.75% good simulated and 97.88% live. Nearly all of the extra misses had fallen behind
after a timely first token. We had blamed a starved machine, and the lost decode servers. There were two other causes.

## Streams were on time by milliseconds

We recorded every delivery of a live run on a busy machine (216 servers, seed 7). In its calm minutes half of the late streams were late by under 30 ms, nine in ten by
under 130 ms, and mostly within their first dozen tokens. So we had the simulator report each request's least margin, and not only its verdict.

A prefill may end one delivery interval before its SLO, and decode steps take 98% of the TPOT SLO. Such a stream never gains slack, and each regular frame arrives just in time.
[Early frames](noisy-engines.md) did not help, since they too aim at the last moment. The simulator has no jitter, so it counted all of these as good.

Simulated, 432 servers, seed 7, 150 s after 150 s, default shedding, one run each. The margins are of streams that no fault touched, as a share of all requests.

| Option | Late, or on time by under 50 ms | By under 100 ms | Good |
|---|--:|--:|--:|
| As it was | 1.98% | 9.09% | 99.03% |
| **A frame halfway between the regular ones, for streams with under 100 ms to spare** | 0.17% | 0.61% | 99.18% |
| That, and a looser decode pool once 3% of prefill servers idle (now 12%) | 0.13% | 0.38% | 99.30% |

- The halfway frame costs 2% more deliveries and 15 to 19% more frames, on busy servers and racks. It changes no placement.
- The looser pool also saved a third of the resumed streams that were late, and none of a lost server's. We left it out: it loosens the pool in just the range where goodput is decided,
  and we did not measure that cost.
- Sending early frames 100 ms sooner was not built. A stream with less slack than that would be polled again and again, for nothing.
- Ending prefills sooner was not built. It takes from short prompts the little time that they have to queue in.

## Two schedulers cannot cover for each other

**We expected that frame to be the whole cure, and it was not.** Live on one idle 32-core machine, with all three faults within a minute (seed 7, 120 s after 120 s, alternating):

| | Good | In the calm minute | Longest pause of a resumed stream, p99 |
|---|---|---|---|
| `4162fe8` | 96.96, 97.21, 97.10% | 99.2, 99.3, 99.6% | 3.0, 3.1, 2.7 s |
| With the halfway frame | 96.96, 97.44, 96.59% | 99.9, 99.9, 99.8% | 2.8, 2.2, 3.1 s |

The calm minute improved in every pair, and the total did not. Resumed streams paused for 3 s, where the simulator, in which CPU is free, says 1.1 s. A scaled fleet has two schedulers
in a region. In `us-east` each takes 145 requests a second, or 70% of its core, so when one freezes the other has more than a core's work, and over a thousand prompts to tokenise again.
That broke [our own rule](../docs/operations.md) for sizing schedulers, which asks for four there.

A resume could be made cheaper, by tokenising its prompt only if its pod is lost too. We did not try that: the neighbour would still have more than a core's work.

## The result

The same run on 15 machines (seed 41, 300 s after 300 s), with the halfway frame and six schedulers in each region, was **99.42% good, and held**. [The final figures](#the-final-figures) have the rest.

- Two things changed, and the hosts withheld next to no CPU this time, so that run does not say what each was worth. With the fleet's own two schedulers a region, it is not shown to hold.
- More schedulers cost CPU: 8.2 ms a request against 4.9, since each reads every pod's reports.
- What is left is nearly all in `us-east`, which was 98.0% good. The streams of its lost servers and frozen schedulers pause for about a second, and a short prompt has no such slack.

The audit then found that [live servers never looked idle](audit-eighth.md#the-faults), which is a third difference from the simulator. We repeated the short runs on one machine, before and after that fix, now with the four schedulers that our rule asks for:

| | Good | Resumed streams' pause, p99 | Seconds that the host withheld a core |
|---|---|---|---|
| `77929d3` | 69.89, **98.91, 98.89%** | 2.4, 0.9, 0.9 s | 959, 11, 6 |
| `bedb093` | 87.15, **98.91**, 77.95% | 2.2, 0.9, 4.8 s | 549, 32, 1,396 |

The three undisturbed runs are in bold. They miss about 1,350 requests where two schedulers a region missed 3,600, so the schedulers were most of it, and the fix shows no effect here. None held, since all the faults come within two scored minutes and not five.
The other three show what a starved machine does to any of this: the load generators were over a second behind.

## The final figures

The manual gave these for release 0.2.0.

### On servers, live

`servers-tiered` at scale 0.05 is 432 pod processes. They ran on 12 machines, with the link emulators on three more, and the load generators on the schedulers' machines. The workload was `outages` at load 0.83,
or 1,042 requests/s. That is about 80% of the load that the simulator holds without faults (1.02 held and 1.06 did not, on seed 31, for 120 s after 300 s). Seed 41, default shedding, 300 s after 300 s, one run each.

| Commit | Schedulers | Good | In each minute | Held | TTFT p50, p99 | Hits | $ / M good | Scheduler CPU a request |
|---|--:|--:|---|---|--:|--:|--:|--:|
| `77929d3`, on 6 cores a machine | 36 | **99.42%** | 99.5, 98.4, 99.4, 99.9, 99.9% | yes | 380, 3,678 ms | 66.7% | 2,334 | 8.2 ms |
| `50b1f98`, on 8 | 12 | 97.88% | 98.8, 95.7, 97.3, 98.8, 98.9% | **no** | 396, 3,679 ms | 66.6% | 2,377 | 4.9 ms |

The later run has more room for jitter in its streams, and `--schedulers 6`. The scaled fleet's own two in a region are too few to cover for one that freezes, and we have not shown it to hold with those.
It was also luckier: in the earlier run one host withheld 41% of its machine's CPU, which caused a third of the misses. [The journal](room-for-jitter.md) separates these as far as we could.

Both runs were made while [every idle server looked busy](audit-eighth.md#the-faults) to live schedulers. That is fixed in `bedb093`, on which this run was not repeated. In a shorter run on one machine, [the fix made no difference](room-for-jitter.md#the-result).

Nearly all of the 1,799 requests that were not good came from `us-east`, which lost its 8 busiest decode servers. Of those, 111 were refused, and the rest completed exactly but late.
