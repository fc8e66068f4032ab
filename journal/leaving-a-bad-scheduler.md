# Leaving a frozen, slow or cut-off scheduler

## The problem

A client left a frozen scheduler after 1.5 s (the shipped one) or 2.5 s (the load generators), but a deadline's error was sent only
0.3 to 1 s early. A freeze in between lost the request. The shipped client also gave each next scheduler the whole deadline again,
and waited 15 s for a frozen one's status line. Even without deadlines users felt it: on `outages`, a pause of two schedulers
spoiled 2,768 requests and a partition 6,587, most of them refused while 23% of all lanes were idle.

## Noticing

Tokens come every 200 ms, so a flowing stream is its own heartbeat. Only a stream that has been quiet for 250 ms gets a keep-alive,
which on `peak` is about 1.3 writes a request, nearly all before the first token. The `200` promises 400 ms, and clients leave at 500.

| Leave after | Streams that fell behind (simulated, a full fleet, of about 2,120) | Streams that would have left wrongly (live, two runs of 3,000) |
|---|--:|--:|
| 0.3 s | not run | 1,183 and 842 |
| 0.4 s | 255 | 26 and 0 |
| **0.5 s** | 457 | 0 and 0 |

The live column is `laptop` at 100 requests/s on four cores, beside eight busy loops that each had as large a share of them as the whole
cluster. Without those the longest silence was 0.23 s. We chose 0.5 s: false alarms come all at once, on a machine that is already short of CPU, and at 80% of goodput
0.5 s spoils almost nothing.

A margin of 1.25 s would take most of a 2 s deadline. So deadlines under 7 s get a 200 ms heartbeat, and pay a write between frames for it.

A shorter wait was not enough. With five of six schedulers frozen, trying them in turn uses up any margin. Racing the resume itself would have
several schedulers claim one stream. So a client races probes of `/health`, which change nothing, and sends one resume.

On a calm day the sweep, its writes and the two new timers took 4.1 to 4.7% of scheduler CPU (live, timed inside the process, `laptop` at 342
requests/s). That includes the keep-alives that there were before. Reading every stream only at every other sweep made it 3.2 to 4.0%.

## Slow schedulers

Stalls of 0.2 s miss no heartbeat. A scheduler sees them in its own timers, and asks its neighbours whether they do better.
The first version asked for a yes or no over 1.5 s. Beside the busy loops, where all were equally starved, it told 695 of 3,000 streams to move:
some neighbour was always lucky. Comparing ratios, over 6 s for the neighbour, told none.

Live, `laptop` at 30 requests/s through the shipped client, about 110 streams on the victim, for 8 s:

| Fault | Client | p99 pause | p99 TTFT of new requests | Its connections after 1 s, 2 s |
|---|---|--:|--:|--:|
| Killed | new | 0.46 s | 0.23 s | restarted |
| Frozen | new | 0.68 s | 0.72 s | 1, 2 |
| Frozen | old | 1.67 s | 8.06 s | 142, 42 |
| Stopped for 0.7 s of every 0.8 s | new | 0.69 s | 0.74 s | 9, 2 |
| Stopped for 0.2 s of every 0.25 s | new | 0.40 s | 0.46 s | 7, 2 |
| The same | old | 0.40 s | 0.49 s | 115, 113 |
| One core shared with 30 busy loops | new | 0.71 s | 1.29 s | 114, 2 |

An idle starved scheduler looks well again, so it had 35 connections back after 7 s. Each further ejection lasts four times as long.

## Hints

A hint could have been an error that ends the stream, as a drain is. But a stock SDK would then fail where it is now only slow, and if the named
region is dead, the client has given up the one scheduler that still had its tokens. So a hint is a comment, and a client leaves only after the
other scheduler has answered.

`outages` on `lanternfall` at scale 0.1, load 0.8, 300 s after 60 s, seed 1, simulated. Requests that were not good, of 593,765:

| | Preemption | Pause | Partition | Good overall | Worst minute |
|---|--:|--:|--:|--:|--:|
| `8471fd1` | 186 | 2,768 | 6,587 | 98.39% | 95.10% |
| New schedulers, a client that waits 1.5 s and ignores hints | 60 | 586 | 6,989 | 98.71% | 94.83% |
| New schedulers and client | 60 | 22 | 13 | 99.98% | 99.96% |

So the gain needs a client that takes part. A stream that moves round a cut pauses for 0.55 s at the median and 1.17 s at p99.

Live, on `laptop` at load 0.7 for 120 s, on four shared cores, the minute with the partition went from 86.9% good to 99.5%. The other minute went
only from 83.5% to 88.8%: the pod that is preempted there is a ninth of the fleet. The frozen scheduler's 1,350 streams paused for 0.95 s at the
median and 1.52 s at p99, which misses the aim of 1 s. Noticing took 0.5 to 0.8 s. The rest is one neighbour taking 800 resumes at once, each of which
is tokenised again, and one generator sending them.

The first live run was worse, with a p99 pause of 5 s. The preemption's thousand failovers ran in one turn of the event loop, so their scheduler missed its
heartbeats, then found itself slower than its neighbour, and sent away the streams that it was recovering. Timers now yield after 20 ms, and a burst of
failovers does not count as slowness.

## A whole region

With every pod and scheduler of `us-east` gone, every stream completed, but the p99 pause of those that resumed was 30 s: nobody but the client had
their tokens, so each reply was decoded again from its start. The client now sends its text back, and the event id's checksum shows whether that
tokenises to the same tokens. The p99 became 3.9 s for all but the longest replies (simulated, scale 0.05, load 0.5). A reply of over 1,400 tokens does not fit in a header, and still
waited up to 54 s. New requests were all good from 5 s after the loss. Live, on `laptop` at load 0.45, where that region is a third of the fleet, every stream
completed with a p99 pause of 6.2 s, and refusals ended within 12 s.

## Wrong guesses

- After a scheduler woke, it refused about 700 requests in ten seconds. We blamed the pause on its links, and then its margin for lag, and neither changed
  anything. It had read 8 s of its peers' usage reports at once, and taken an ordinary tenant for a flood.
- Simulated pauses of 2 s came from the simulator: it let a frozen scheduler tell its pods that the clients had gone.

## What is left

- Other regions learn of a region's pods only from its schedulers. While all of those are down, its pods get no new work.
- A resume costs as much to read as a new request. An event id that could be checked without tokenising would shorten a mass move.
- On a full fleet half a second is enough to put about a fifth of a frozen scheduler's streams behind their limit.
- The simulator charges no round trips for setting up a connection, and the live load generators' way in has no delay at all.
