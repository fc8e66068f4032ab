# Noticing a bad pod sooner, without paying for false alarms

## The problem

A silent pod took 1 to 1.2 s to notice. [We had not dared to shorten that](recovering-from-a-lost-pod.md), since a pod that was only
kept off its core would lose all its streams. And a pod that was stopped for 0.7 s of every 0.8 s was never noticed at all: the only
measure of a pod's speed was the factor that the `slow` event had injected, read back from the engine.

## What we built

**Make the mistake cheap first.** A failover after silence is now a hedge: the first attempt is not cancelled, and the first of the two to
deliver a token keeps the stream. With that, the limit could be the longest gap between statuses plus 100 ms. That gap turned out to be
440 ms, when a pod's last stream ended, so it now has a timer of its own and is 210 ms.

We did not build quicker heartbeats. A scheduler on a fleet of servers already hears about 30 statuses for each request. We did not build a
ping before suspecting either, since a process that is late with its status would not answer one.

**Judge from outside.** A scheduler adds up how late a pod's statuses are, and how far three of its streams fall behind. The pod still times its
own engine, but from steps made and its own clock. In calm simulations that read 1.0 in all of 12,114 samples on racks, and in all but 9 of 57,769 on servers.

## False alarms, live

Six racks and four schedulers as real processes on three cores, with `peak`. Busy loops shared those cores, at the same priority. The machine's other cores were
in use too. `trusting` is the old rule, with no replicas.

| Busy loops | Policy | Pods suspected | Ejected | Failovers, and those called off | Good | Generator's lag, p99 |
|---|---|--:|--:|--:|--:|--:|
| None, 55 s | ours | 0 | 0 | 0 | 100% | 15 ms |
| 9, for 42 s | ours | 0 | 0 | 0 | 100% | 49 ms |
| | `trusting` | | | 0 | 99.98% | 46 ms |
| 18, for 62 s | ours | 3 | 0 | 674, 395 | 22% | 1,514 ms |
| | `trusting` | | | 878 or more | 52% | 297 ms |

With 18 loops nothing works, and ours did worse. The load generator was itself five times later in that run, which counts against first tokens, so we cannot say how much was
our doing. Replicas do cost a simulated pod's process about half as much CPU again. One run each.

A false alarm on purpose, simulated: the busiest of 12 racks stopped once for 0.4 s, at 91% of goodput. No stream paused for more than 0.58 s, 816 of its 825
were still good, and so were 99.9% of the next 10 s of requests.

## Grey failures

Simulated at 90% of goodput, seed 1. A stutter is 0.7 s of every 0.8 s, starved is 0.27 s of every 0.3 s, and slow is four times. Servers had their first planner.

| Fleet | Failure | Streams | Still good | Pause p99 | 99% of its streams had left after |
|---|---|--:|--:|--:|--:|
| 48 racks | stutters | 1,134 | 836 | 0.70 s | 1.6 s |
| | slow | 1,134 | 615 | 0.26 s | 2.4 s |
| 12 racks | stutters | 825 | 739 | 0.87 s | 4.8 s |
| | starved | 825 | 822 | 0.43 s | 3.9 s |
| | slow | 825 | 605 | 0.26 s | 2.3 s |
| 216 servers | stutters | 172 | 121 | 0.78 s | 6.4 s |
| | starved | 172 | 109 | 1.38 s | 1.8 s |
| | slow | 172 | 44 | 1.93 s | 1.4 s |

That it is ejected within 2 s is held by `tests/scheduler/test_pod_health.py`; this study times only the emptying. Live on `laptop`, a pod stuttered for 40 s under 50 requests a
second. Six streams were placed on it after it began, all in the first 5 s, and all were moved. Of 2,000 requests, 1,998 were good.

## What went wrong on the way

- Two windows in a row of slow tokens took over 2 s to add up. A running sum is quicker, and needs no windows.
- A stream that had just been picked for timing was charged the whole time since the last status. A scheduler whose replies were all two tokens long
  ejected a healthy pod. A test of tenants' isolation caught it.
- An ejected server first handed over all its streams with their KV cache. That is 5 s of its fabric, and 19 of 162 streams stayed good. Those with a copy elsewhere now start from that.
  It empties in 1.4 s, but most short prompts are late by then all the same.

## Not done

A pod that reports on time, holds no streams and prefills slowly is caught only by its own timing. The controller still counts an ejected pod as capacity.
