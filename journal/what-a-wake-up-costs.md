# What a wake-up costs

**Problem.** In a cell of 72 servers, the pods took 8.1 ms a request, more than the schedulers' 5.9. They woke 32 times a request, at about 250 µs each.
On `make bench`, pods, gates and link emulators took 3.3 of 9.7 ms. The aim was 0.55 of release 0.3.1's CPU for the whole product.

**Result.** **The aim was missed.** Loaded pods of servers took 0.76 of the CPU of `9211946e` in one pair of runs, but 0.81 and 0.91 of release 0.3.1's in two others. Idle ones take 0.21 of 0.3.1's. `make bench` gains little from this, since its racks seldom hand KV cache over and were already busy.
Every attempt to make a wake-up cheaper failed. Only waking less often helped.

All figures are live, from single runs on four cores of a crowded AMD virtual machine, with Python 3.11. Its speed drifted by 20% between runs.
So we ran two versions at once on the same cores, or switched every node between two designs each 1.3 s within one run.

## Where the time went

We sampled Python's stack at each millisecond of a process's CPU time, the kernel's part included. This is `make bench` at `9211946e`, for 25 s on 16 shared cores. It was short of CPU, and only 69% good.

| Role | ms a request | Of that |
|---|--:|---|
| Schedulers | 4.8 | Writing events 0.9, parsing and tokenising 0.65, planning 0.55, the loop, sockets and framing 0.6, records 0.35 |
| Pods | 1.5 | The loop, sockets and timers 0.45, the lab's audit 0.07. Nothing else is over 0.04 |
| The store | 1.5 | 22 wake-ups |
| Link emulators | 1.0 | 7.4 relayed reads. The kernel takes 0.43 |
| Gates | 0.74 | The recorder and settler 0.45, the loop 0.25, and the gate itself 0.04 |

We did not profile `7c00cd5`, so this does not say what grew since the first version.

With 72 processes that each wake 20 times a second and do nothing else, a wake-up took this long:

| It returns to | µs |
|---|--:|
| `time.sleep` | 55 |
| A timer in C, which calls one small function | 65–69 |
| A core's timers in Python | 113–119 |

## What was kept

| Change | By itself | Cost |
|---|---|---|
| A chunk's layers cross the fabric in one message | 1.8 `Blocks` a request for 6.2, and 5.2 fewer timers. Not timed alone | The last layer leaves 2 ms later. A chunk is never partly there, except across a link |
| Writes go at the end of a core's turn, reads of one frame are not cut up, and timers never wake early | 0.6 fewer wake-ups a request. The rest was not timed alone | None seen |
| The audit of memory runs just before a turn, and settings are polled in step | An idle pod wakes 6.2 times a second for 11.5, and takes 0.67 of the CPU | A pod without a door hears of new settings 0.2 s later on average |
| **Those three together, under load** | **Pods 8.4 ms for 11.1, and 22 wake-ups for 32.** Both ran at once, short of CPU | |
| A pod's usage report, registration and housekeeping share one wake-up | An idle pod wakes 2.5 times a second for 5.5, and takes 0.64 of the CPU. Its schedulers took 0.80, so some of that is noise. No gain under load | None seen |
| TCP keepalives begin after 75 s, not 10 | About 1,600 fewer packets a second on a machine with 5,000 connections between pods (an estimate from its sockets' counters) | A vanished caller's socket stays a minute longer |
| An emulator has one timer, and saves a violation at once | About 5% fewer wake-ups. No gain in CPU was shown | None |

### Layers

Sending the message as the chunk begins would have let a decode pod use KV cache that a dead pod never made. So it goes at the end, and says how long ago its first layer was ready.
Each end of the fabric remembers when it stood idle, and the earlier layers take that time. For a sender this gives the same landing times as before, in the cases that the tests try.
Earlier layers no longer delay a transfer that was on the receiver's fabric at the time, which is slightly optimistic.

A release that does not know the new field takes the chunk as whole. Across a link, real bytes still go layer by layer.

Simulated on two seeds of `peak` at load 0.9, the good share was 99.99% and 99.96%, for 99.99% and 99.94%. The p99 first token was 5,186 and 6,109 ms, for 5,169 and 6,027, and the p99 gap 204 ms in both.

### Against 0.3.1

These are `one_cell` with two schedulers, one store node and load 0.6, for 25 s after 25 s. The later commit has all other work up to this entry too.

| 0.3.1, and then the later commit | 36 servers, both at once | 72 servers, in turn |
|---|---|---|
| Pods, ms a request | 7.8, 6.3 | 7.1, 6.4 |
| The product, ms a request | 19.1, 16.3 | 15.0, 14.2 |
| Internal packets a request | 64, 54 | 54, 39 |
| Idle cores | 0.36, 0.19 | 0.53, 0.23 |
| Good | 86.6%, 89.9% | 95.2%, 96.5% |
| p99 first token, s | 8.5, 9.6 | 8.2, 8.7 |
| p99 gap, ms | 212, 212 | 210, 218 |
| Time that the host withheld | 0.4%, 0.3% | 0.3%, 4.7% |

The later commit refused a quarter fewer requests, and its p99 first token was longer. We did not find out whether the one explains the other.

## What was dropped

| Idea | Measured |
|---|---|
| Timers in C, on a `timerfd`. The history has them, as "Run a core's timers in C" | 48 µs less a wake-up in the table above, and **nothing live:** pods 9.66 ms a second for 9.68, schedulers 378 for 380 |
| A `timerfd` through `ctypes` | 84 µs a wake-up, for 76 with the loop's own timer |
| An emulator reads only when it is awake anyway, and takes the time of arrival from the kernel. It is in the history, as "Try reading relayed messages" | A third of the wake-ups, but 99 µs a message for 103. The p99 error of the delay doubled |
| A scheduler's ticks of 12.5 ms, not 6 | 1.8%, for up to 6 ms more on every gap |

**The wrong guess** was that the small test predicted the live gain. We infer that the first Python to run after a sleep pays for fetching the interpreter itself, so moving the timers to C only passes that bill to their callbacks.
There are no hardware counters here to confirm it. We expect the same of framing in C, and did not build that.

## What stands in the way

- **A loaded pod still wakes 34 times a second, at 280 µs.** Statuses are five of those, and the rest are mostly a request's own steps. The interpreter takes 71% of its CPU and the kernel 15%, and no function of ours takes over 3% outside the kernel.
- **Nearly half of the internal packets are bare acknowledgements.** A connection carries a few messages a second, and Linux holds an acknowledgement for only 40 ms on a near link.
  Answering on the caller's connection would halve sockets and dials, and save an estimated 13% of those packets. It was not built: a closed connection now means a dead listener, and a replaced node learns of that only by dialling.
  Datagrams would save more, but a stalled scheduler would then lose frames.
- **A relayed message costs an emulator 85 to 100 µs,** of which the kernel takes about 35. One process for all links would be cheaper, but they would then stall together.
