# Why full-size runs collapsed, and a budget for every reaction

## The problem

At `30afe4a` two full-size live runs collapsed in their warm-up, with no fault. The load generators were stuck at 100% CPU, and 13% of
requests had failed over. Nobody knew what had set it off.

All figures here are live unless marked, on `lanternfall-tiered` with `peak` at load 0.992 and `--shed 0`, from cold. Machines were virtual, with 8 cores, and their
traffic went through a tunnel that one thread carries. The load generators ran on the schedulers' machines. [docs/benchmarks.md](../docs/benchmarks.md) has the final runs.

## Finding the trigger

A quarter of the fleet on 12 machines collapsed in the same way within 15 s, for a quarter of the cost. We counted every reaction by the line of code that caused it, every 5 s:

| Seconds | Timeouts before the status line | Hints to move | Pods suspected | Failovers | Busiest tunnel | Good |
|---|--:|--:|--:|--:|--:|--:|
| 0–5 | 0 | 0 | 4 | 0 | 35% | 98% |
| 5–10 | **4,440** | 0 | 0 | 10 | 58% | 90% |
| 10–15 | 15,601 | 1,996 | 2 | 147 | 78% | 72% |
| 15–20 | 45,158 | 17,598 | 68 | 5,247 | 87% | 58% |

So it began with clients, and not with pods or the network. They waited 0.6 s for a first sign of life, from schedulers that were running and sending heartbeats to everyone else.

**uvloop accepts one connection in each turn of its event loop.** (With 200 waiting, it took 200 turns, where asyncio's own loop took three.) A cold start needs a new connection for every request,
and re-planning declined offers makes turns long. Connections then queue in the kernel, where they get no heartbeat. Each client that gave up ejected the scheduler, moved its load to the next, and connected again.
`8471fd1` had the same queue, but its clients waited 15 s.

Everything after that was amplification. Resumes found their attempts cancelled, and so each became a failover, which is why the two counts were nearly equal. Saturated tunnels
made pods look silent, and their streams were hedged.

## Wrong guesses

- **The wires.** 13% is also the share of requests that is forwarded, so we expected the links' tunnels to be saturated. They never passed 72% in any run.
- **The tenants' CPU quota.** Reading requests and writing tokens shared half of the event loop's time, and a request that was held up halfway through its body got no heartbeat. That fitted the symptom,
  we fixed both, and the commit's message names it as a cause. But these runs have one tenant, whose share is the whole loop. With that fix alone one machine still had 246 timeouts a second.
  It is a real cliff for any fleet with two tenants, so the fix stays.
- **Slow machines can be picked out beforehand.** We timed 80 machines and kept the best 72. The three that then struggled were among the 72: their hosts began to withhold CPU only under the run.
- **Four "wrong" replies** were the load generator's: it could not read `cached_tokens: null`, which a resume may honestly report.

## What changed

| Reaction | Before | Now |
|---|---|---|
| Accepting connections | One a turn | 32 a turn, and [later more](a-scheduler-out-of-cpu.md) |
| Retrying a declined request | Up to 8 offers and 4 waits | [Throttled](past-the-limit.md) |
| A client's timeout | Ejects the scheduler | Not while its other streams flow, or if the client was paused |
| The rest of a tier | Takes all the load | At most 1.4 times its share; and if most are merely slow, nobody moves |
| Resumes and hinted moves | All at once | 64 in flight to a scheduler; 16 voluntary moves |
| A client hangs up on a stalled scheduler | The attempt is cancelled | It runs on for 3 s |
| Hedges, timeouts, ejections, cuts | Unbounded | [Budgets](../docs/failures.md#budgets) |

The hedge budget had three candidates. Charging every hedge would have made the second of several really lost pods wait a second. Charging only false alarms, from a bucket large enough for a real outage,
would have allowed 27,000 useless failovers at full size before it ran dry. So a real loss is refunded, and one false alarm forfeits the savings. The cost is that on a noisy fleet
a silent loss is noticed after 1 s and not 0.3 s, for up to three minutes.

Simulated, with one of 24 pods stopped for 0.65 s twice a second: failovers fell from 2,859 to 344 in 7,289 requests, and good requests were 7,248 against 7,256. So in the simulator, where a failover costs
no CPU or network, the budget gains nothing, and that is why the simulator had never shown the need for one.

The shipped client, when all its streams lose their scheduler at once (CPU seconds, one busy machine, one run each):

| Streams | 1,250 | 2,500 | 5,000 |
|---|--:|--:|--:|
| `30afe4a` | 6.1 | 26.4 | 71.0, and only 2,576 completed |
| Now | 1.9 | 3.7 | 9.6 |

Most of the old cost was not the probes but httpx's pool, which walks every connection whenever a request begins or ends. What is left above linear is Python's garbage collector (0.4, 1.1 and 3.5 s).

## At full size

| Attempt | What happened |
|---|---|
| 1: 72 machines, 216 schedulers | No collapse, but 97–99% good. Four machines were short of CPU: two also ran a store node, and two lost a fifth of it to their hosts. Their schedulers told every stream to move, which saturated their tunnels for 20 s at a time. Stopped after three minutes |
| 2: stores on machines of their own; moves a few at a time; the panic rule | No episodes, but a steady 97.7%. On three or four machines the schedulers ran for 70–80% of the time and waited for a core for the rest. Giving schedulers priority over the load generators, 220 s into the warm-up, made it 99.8%. The ten scored minutes were 99.93% good, and the outages after them 99.40% |
| 3: the released code, on machines that were not picked, with that priority from the start | 99.99% good, and 99.81% under outages. At 35,000 requests/s, 31,500 were good. Hosts withheld up to 45% of some machines' CPU, which showed only in the cold first minutes |
| 4: later code, on machines of 6 cores and not 8, to save money | 99.98% good, and 99.12% under outages. The overload took the last of the machines' CPU, and only 15,400 a second were good. We had judged the size from an earlier run's CPU figures, and read them too low: the fleet used 4.2 cores a machine, and not the 3.4 that we expected |

A real client would have spread a slow machine's load over the region's other 20 to 50 schedulers. Here that means the tunnel, which cannot carry it, so each machine must serve its own share.
That is why it took 72 machines where `4062ffa` took 48, and that run was held only once in three.

## What is left

- A scheduler takes 4.5 to 4.8 ms of CPU a request at full size, and over 40% of that is writing to clients' sockets. In `make bench` it takes [22% more](where-a-schedulers-cpu-went.md) than at `8471fd1`.
- Nearly all failovers on a healthy fleet are still false alarms: 9,926 of 10,032 in the third attempt's ten minutes. The budget bounds them, and does not prevent them.
- 432 servers did not hold `outages` live ([97.88%](../docs/benchmarks.md#on-servers-live)), where the simulator had held a smaller fleet at 99.35%. That has [since been traced](room-for-jitter.md).
- With several tenants, every scheduler tells every other its usage once a second. At 216 schedulers that would be 46,000 messages a second. No full-size run has had more than one tenant.
- The simulator has no event loop, so the trigger itself is held by tests on real sockets (`test_stampede.py`), and only the budgets by simulated ones.
