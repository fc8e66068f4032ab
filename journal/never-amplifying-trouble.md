# Why full-size runs collapsed, and a budget for every reaction

## The problem

At `30afe4a` two full-size live runs collapsed in their warm-up, with no fault. The load generators were stuck at 100% CPU, and 13% of
requests had failed over. Nobody knew what had set it off.

All figures here are live unless marked, on `lanternfall-tiered` with `peak` at load 0.992 and `--shed 0`, from cold. Machines were virtual, with 8 cores, and their
traffic went through a tunnel that one thread carries. The load generators ran on the schedulers' machines. [The final figures](#the-final-figures) are below.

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
- 432 servers did not hold `outages` live ([97.88%](room-for-jitter.md#on-servers-live)), where the simulator had held a smaller fleet at 99.35%. That has [since been traced](room-for-jitter.md).
- With several tenants, every scheduler tells every other its usage once a second. At 216 schedulers that would be 46,000 messages a second. No full-size run has had more than one tenant.
- The simulator has no event loop, so the trigger itself is held by tests on real sockets (`test_stampede.py`), and only the budgets by simulated ones.

## The final figures

The manual gave these for release 0.2.0.

### Full size, live

`lanternfall-tiered` is 480 pod processes in six regions. They ran with 216 schedulers on 72 machines, and the link emulators and the store had 18 more.
The workload is `peak` at 25,000 requests/s over HTTP, from cold with no ramp, and every token is checked.

### The latest run, on smaller machines

One run of `77929d3`, with the default settings and seed 52, went through all of these in turn, after a warm-up of 240 s. The machines had 6 cores, and the other 18 had 3. The one later change to the product does not affect racks.

| Minutes | What happened | Offered/s | Good | Worst minute | Held |
|---|---|--:|--:|--:|---|
| 0–10 | Nothing | 24,985 | **99.98%** | 99.97% | yes |
| 10–13 | The faults of `outages` | 24,773 | 99.12% | 98.46% | yes |
| 13–15 | 10,000 more requests a second | 34,233 | **44.9%, or 15,400 a second** | | **no** |
| 15–18 | The extra load had stopped | 24,728 | 92.8%, 97.7% and 98.98%, by minute | | **no** |

"Held" is by the good shares here. The p99 gap is known only for the whole 18 minutes, overload included, and was 313 ms. The largest scheduler had 471 MB.

**The machines limited that overload, and it went badly.** The median machine had used 4.2 of its 6 cores before it, and had none to spare during it. The load generators, which had the lowest priority,
were 470 ms behind at p99, and their lag counts against us. Schedulers made 3,200 ejections of pods that were only starved. So when its machines run out of CPU, the fleet serves well under its goodput,
and it was still just short of 99% in the third minute afterwards. We could not afford to repeat it on larger machines, so we repeated it at a twentieth of the size.

### Earlier runs, on 8 cores a machine

The other 18 had 4 cores, and scoring started after 300 s. One run of `50b1f98`, with the default settings and seed 42, went through these:

| Minutes | What happened | Offered/s | Good | Worst minute | Held | Failovers |
|---|---|--:|--:|--:|---|--:|
| 0–10 | Nothing | 24,930 | **99.99%** | 99.96% | yes | 0.07% |
| 10–15 | The faults of `outages` | 25,147 | 99.81% | 99.46% | yes | 0.22% |
| 15–17 | 10,000 more requests a second | 34,972 | 90.1%, or **31,504 a second** | | no | |
| 17–19 | The extra load had stopped | 24,957 | 99.71% | 99.43% | yes | |
| 19–20 | Nothing | 24,980 | 100.00% | | yes | |

The faults are the loss of a region's 8 busiest decode pods, a tenth of the schedulers stopped for 8 s, and a region cut off for 20 s. Nothing was refused in the first ten minutes.
In the overload the lanes were full, 4.6% of requests were refused, and 5.3% were late, which we did not trace. Prompts of over 32k tokens did worst, at 61% good.

Over the twenty minutes, TTFT was 200 ms at the median and 3,112 ms at p99, the p99 gap was 231 ms, hits were 68.3%, and a million good requests cost $1,939. A request took 4.5 ms of
scheduler CPU, the largest scheduler had 477 MB, and the cluster used 195 cores. The warm-up was not clean: its first minute was about 95% good, and it passed 99.9% after three.

An earlier run, of `01d201a`, had `--shed 0` and seed 22:

| Minutes | What happened | Offered/s | Good | Worst minute | Held | Failovers |
|---|---|--:|--:|--:|---|--:|
| 0–10 | Nothing | 25,032 | 99.93% | 99.88% | yes | 0.27% |
| 10–15 | The faults of `outages` | 25,032 | 99.40% | 98.85% | yes | 0.43% |

Most of its first failovers came when three machines lost their network for about a second. Its p99 TTFT was 2,791 ms, and a million good requests cost $1,923.

**How the machines were set up.** The load generators ran on the schedulers' machines, so client traffic did not cross the network. Schedulers had priority over them
(`nice -8`, with autogroups off). The kernel's least retransmission timeout was 30 ms (`net.ipv4.tcp_rto_min_us`). There was one tenant, and the fleet's size was fixed.
For the run of `01d201a` we timed 80 machines and kept the best 72, and raised the schedulers' priority only 220 s into the warm-up. For the later runs we took the machines as they came.

An attempt before these was stopped after three minutes, at 97–99% good. [The journal](never-amplifying-trouble.md) has it, and why the last release collapsed here.

    # On machine I of 90:
    lanternfall up --fleet lanternfall-tiered --sizer fixed --schedulers 51,45,39,33,27,21 \
        --machines HOST,... --machine I --wire-machines 18 --secret-file secret
    # On each of the first 72:
    lanternfall bench --cluster .lanternfall/cluster.json --beside-schedulers --shard I/72 --start-at UNIX_TIME \
        --workload peak --load 0.992 --warmup 300 --seconds 600 --seed 42 --json part-I.json
    # Then, on any:
    lanternfall merge part-*.json

### The overload, at a size that one machine can carry

`lanternfall-tiered` at scale 0.05, with 24 schedulers, on one 32-core machine at `bedb093`. It had the same loads in proportion: 1,250 requests/s, and 500 more for two minutes. Seeds 54 and 55, default settings, after 240 s.

| The machine | Before | In the overload | In each minute after it | Generator lag p99 |
|---|--:|--:|---|--:|
| Otherwise idle | 100.0% | 96.7%, or **about 1,690 a second** | 99.7, 100.0, 100.0% | 5 ms |
| Shared with other work, at a load average of 31 to 37 | 100.0% | 70%, or about 1,220 a second | 99.6, 100.0, 100.0% | 102 ms |

The shared run came first. On the idle machine the lanes were full, the excess was refused, and 25 requests were late. So with CPU to spare the fleet serves more than its usual load throughout. Without it, streams that were accepted fall behind:
a full fleet keeps them only just on time, and refuses for want of lanes, but not for want of its clients' or pods' CPU.

The other target of scale, 100,000 requests/s in the simulator, was not run again. It needs about 65 GB.
