# Where a scheduler's CPU and memory went

**Problem.** In `make bench` a scheduler took 3.69 ms of CPU a request, against 3.02 at `8471fd1`, and 415 to 438 MB against 339 to 349. We had aimed at no more, and had never profiled it.

**Result.** Most of the memory had one cause, which is fixed, and a scheduler now takes 360 MB. The CPU has a dozen, and we took none of it back: the final runs were 15% above `8471fd1`. [The final figures](#the-final-figures) are below.

The runs here are live: `make bench` at half its scale, with the same 12 schedulers, on five cores of a busy machine. Runs of the same code differed by up to 7%. To judge a
change we therefore made it in one of each region's two schedulers, and compared the halves of one run. Unchanged halves agreed to within 2%.

## Memory

**fastokens keeps a cache for each thread that calls it:** 18 MB at once, and about 130 MB more once it has seen enough different words. Each tenant has a thread for bodies over 256 KB, and the
benchmark has four tenants. At `8471fd1` fastokens went to the first tenant's cache domain, which the benchmark does not use. It now goes to the heaviest, which exposed this. With many tenants in
one domain it would have been gigabytes. We first suspected the main thread's cache, but the benchmark's few words never make that grow.

| Option | The three busiest schedulers, MB | CPU ms a request | |
|---|---|---|---|
| Hugging Face's tokenizer for everything | 298–305, against 326–333 | 4.36, against 4.27 | Dropping fastokens would save about 100 MB more, which a machine's schedulers share. But CPU is the scarcer |
| **Hugging Face's on other threads only** | 315–320, against 340–345 | 4.32, against 4.36 | Chosen. Both halves include its second encoder, of 16 MB, which is shared too |

Every node also loaded OpenTelemetry, for 17 MB, with tracing off. It is now loaded only where a collector is set.

## CPU

Sampled on CPU time, in µs a request, from one run of each commit. The profiler and the shared cores widen the gap, to 30% here against 18% without the profiler.

| Work | `8471fd1` | Now | What the difference buys |
|---|--:|--:|---|
| Writing tokens | 1,040 | 1,081 | The code is the same, so this is the noise |
| Tokenising | 340 | 329 | |
| Waking for messages, and sending them | 432 | 685 | Pings that find a cut link in 0.24 s, and tenants' usage for fair sharing. Messages received rose from 4.7 to 6.5 a request |
| Timers and sweeps | 116 | 247 | Heartbeats within 0.4 s, the watch on memory, and the review of fair shares |
| Reading HTTP, and keys | 177 | 293 | Quotas, bounds on what a caller can send, and a second check of the key |
| Admission and grants | 408 | 555 | Shedding, fair shares, the choice of a replica holder, and the heartbeat's promise |
| Planning | 173 | 267 | Decode pools, and checks of room that avoid declined offers |
| Charging deliveries; asking the kernel about a hang-up | 0 | 81 | One tenant cannot starve another; a completion on record is one that the client could have had |
| Hashing blocks | 21 | 82 | SHA-256 from `hashlib`, in place of our own C |
| All else | 888 | 1,057 | |
| **In all** | **3,595** | **4,677** | |

**Much of it does not grow with traffic.** The regions' loads differ, so a line can be fitted through the quietest and the busiest schedulers, without the profiler. `8471fd1` takes 2.6% of a core
plus 2.84 ms a request, and this release 4.3% plus 3.04 ms. So one more request costs 7% more, and the rest of the gap is work by the clock, which weighs on a scheduler that
serves only 20 to 110 requests a second. A region is pinged only when its tokens pause for 80 ms, so a larger fleet should send fewer pings.

**Why it stays.** The large items change what a scheduler decides or how soon it notices a fault. What could go with no change of behaviour is a handful of calls of 10 to 30 µs each: a rounding, the
hang-up check by `poll`, the sweep on a bare timer. Together they come to about 2%, by the profile, which we could not have measured, so we left the plainer code.
One run with no pings at all came out 7% *dearer* than the run after it. That shows the noise, and leaves the pings' share resting on the profile alone.

## The final figures

The manual gave these for release 0.2.0.

### A scheduler's CPU, live

`make bench` on an otherwise idle 32-core AMD machine, alternating with the older commit. Each pair of rows is from a machine of its own, so compare only within a pair.
Every run was held, at 100.00% good.

| Commit | Scheduler CPU a request | TTFT p50 | Scheduler RSS |
|---|---|--:|--:|
| `8471fd1` | 3.11, 2.97, 3.15 ms | 192 ms | 338 MB |
| **`77929d3`, release 0.2.0** | 3.59, 3.69, 3.36 ms | 195 ms | 360 MB |
| `30afe4a`, release 0.1.0 | 3.39, 3.39, 3.56 ms | 195 ms | 349 MB |
| **`77929d3`** | 3.23, 3.36, 3.49 ms | 196 ms | 359 MB |
| `8471fd1` | 2.99, 3.02, 3.02 ms | 192 ms | 339 MB |
| `c4c23f6`, before 0.2.0 | 3.79, 3.69, 3.66 ms | 195 ms | 438 MB |
| `30afe4a` | 3.66, 3.77, 3.12 ms | 195 ms | 349 MB |
| `93cc202`, before 0.2.0 | 3.49, 3.44, 3.46 ms | 195 ms | 415 MB |

We had aimed at no more CPU than `8471fd1`, and take **15% more**. It was 22% at `c4c23f6`, but nothing was made cheaper in between, so take the difference as noise. Against 0.1.0 no change in CPU is shown.
A scheduler has 6% more memory than at `8471fd1`, and 3% more than 0.1.0. [The journal](where-a-schedulers-cpu-went.md) says where both went.
