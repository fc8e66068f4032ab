# What sleeping costs

**Problem.** One cell took 0.85 to 0.95 of release 0.3.1's CPU a request, and the aim was 0.55. The median first token had also become 24 ms later.
The ideas that were left were compilers, native loops, fewer acknowledgements and fewer frames.

**Result.** **The aim is missed:** one cell takes [0.74](../docs/benchmarks.md#cpu-a-request). Gathering no longer delays first tokens, pods wake 13% less, and a cell sends 15% fewer internal packets. Compilers and huge pages gain almost nothing,
because a node's Python is seven times slower after a sleep than in a loop, whatever form the code has.

Unless a figure says otherwise, it is from one pair of live runs on a crowded AMD virtual machine with Python 3.11. Both clusters ran at once on the same four cores, as
`lanternfall_lab.studies.one_cell --servers 36 --stores 1 --load 0.6`, for 15 or 20 s. A role whose code was the same in both differed by up to 3%.

## Where a request's CPU goes

This is one whole cell at 301 requests/s on eight cores, before these changes. The kernel's share is from `perf`, and the rest from Python's stack, sampled on CPU time. The samplers add about 8%.

| A request | CPU ms | Of that, the kernel | Wake-ups | Writes | The floor, ms |
|---|--:|--:|--:|--:|--:|
| Schedulers | 5.4 | 1.2 | 3.0 | 58 | 1.2 |
| Pods, with their simulated engines | 5.1 | 0.8 | 13.5 | 14 | 0.7 |
| The store and the controllers | 1.5 | 0.4 | 7.0 | 5 | 0.3 |
| The product | 12.0 | 2.4 | 23.5 | 77 | 2.2 |

The floors are earlier estimates. Of 146 packets, 106 are the client's events and their acknowledgements, which the limit on gaps forces. Forty are internal, and the promises need 26.

| A scheduler | ms | A pod | ms |
|---|--:|---|--:|
| Writing events | 1.4 | Waking, reading and decoding | 1.2 |
| Planning and offering, 1.5 times | 0.9 | Offers and admission | 0.9 |
| Parsing and tokenising | 0.6 | Encoding and writing | 0.7 |
| Reading and decoding messages | 0.5 | The engine's chunks and tokens | 1.0 |
| HTTP, the `200` and the records | 0.9 | Statuses, with their sending | 0.5 |
| Statuses, ranking and sweeps | 0.7 | Housekeeping, and the lab's audit | 0.6 |

In a live region of ten cells, a request took 34 ms, of which 11 were the machines' tunnels, for 90 packets. Half of those were bare acknowledgements, and a sixth were token frames.

## The limit

`lanternfall_lab.studies.cold_wake_ups` runs one small piece of Python in 96 processes, each ten times a second. These are two runs of its prototype.

| It runs | µs |
|---|--:|
| In a loop | 33 |
| After a sleep | 275, 233 |
| The same, with 8 processes waking at once | 239, 213 |
| With 24 | 188, 165 |
| With all 96 | 159, 148 |
| In four processes that each have a core, and wake every 4 ms | 205, 256 |

So the cost is not that processes evict each other. A virtual core that has slept for 4 ms is as cold as one that has run 23 other processes. We infer that the host takes its caches and predictors, but there are no hardware counters here.
A wake-up therefore costs by how much different code it touches, and a native form of that code is as cold as the interpreter was. Only fewer wake-ups, or less work in each, can help.

## What was kept

| Change | By itself | Cost |
|---|---|---|
| A scheduler gathers new requests only above 70% of a core | The median first token fell from 212 to 189 ms, with 5.16 and 5.15 ms of CPU. That is one region of racks, at 0.2 core a scheduler | Gathering once gained 6% at 0.35 core. A busy scheduler still does it |
| Timers with slack: `NodeIO.call_near` | Pods wake 17.5 times a request for 20.2, and take 7.15 ms for 7.53 | A status may go 25 ms early, and a sent prefill may hold its memory 50 ms longer |
| Within a region, a listener answers on its caller's connection | 48 internal packets a request for 56, and 17.1 ms for 17.6 | Two more rules about hanging up |

Turning ticks off as well gave a median of 191 ms, so they stay.

**Slack.** The simulator runs such a timer at its nominal time, so no seed's history changed. The campaign's seeds from 15,500,000 use the slack. A pod that is about to send token frames holds its status for them,
since a follower doubts a pod that sends two statuses with no tokens between.

**One connection for both directions.** An answer now carries its question's acknowledgement, and a pair of pods dials once. Both greetings must say `duplex`, so release 0.3.1 is dialled as before.
We had rejected this because a closed connection means a dead peer. At first the listener took a closing for a death only within 30 s of the last message, since a caller hangs up after 60.
Listeners now give their uptime too, so that either end can tell which of two namesakes is the later. Links between regions keep two connections, since each direction has its own emulator and quota.

This change had four bugs that its tests missed. On a starved node a dial could time out just after its handshake, and uvloop then closes the transport without telling its protocol.
The dead connection stayed on offer to borrow. A run of 468 starved nodes found it. A second reader found the others:

| Fault | Rule now |
|---|---|
| An answer that crossed an idle caller's closing was lost, and its sender took the caller for dead | The caller sends an empty frame and reads on. The listener closes |
| A caller that died after 30 s of silence went unnoticed | Any other closing is a death |
| After a partition, one end could still hold a connection that the other had timed out. Its next message was lost, and the reset read as a death | A peer that dials again replaces a connection that has been silent for 5 s |

Eight processes with an idle limit of 50 ms, frozen in turn for up to 1.5 s, lost 122 of 15,362 messages and invented 33 deaths. They now lose none of 19,421 and invent none, nor with TLS (one run each).
A rule of time alone, by which a listener stops borrowing after 20 s, was not built: it would miss more deaths, and a frozen listener would still invent one.

A cluster of 31 nodes rolled from 0.3.1 and back under load, and all 1,017 replies were exact and on time.

## On a quiet machine

These are the medians of the benchmarks' three alternating runs of one cell. They include every other change since 0.3.1.

| | Schedulers | Pods | The store | Controllers |
|---|---|---|---|---|
| CPU ms a request, 0.3.1 and now | 6.97, 5.79 | 6.47, 4.65 | 2.04, 1.05 | 0.57, 0.38 |
| Idle, ms a second | 385, 154 | 565, 116 | 276, 148 | 30, 29 |

The p99 first token was 6.1 s for 5.6, while refusals fell from 233 to 128. [An earlier pair](what-a-wake-up-costs.md#against-031) showed the same before these changes. We have still not found out whether the one explains the other.

## What was dropped

| Idea | Measured | Why not |
|---|---|---|
| Cython on the pod, the simulated engine and the runtime | Pods took 7.7 ms for 6.5 | Slower. It has more code to fetch than the interpreter has |
| mypyc on nearly the same modules | Pods took 6.8 ms for 7.4 | It takes 146 s to build, and needed changes to dataclasses, generics and subclassing. Its type checks at run time would be a new way to fail |
| The whole heap on huge pages, by `MADV_COLLAPSE` | Pods 5.5 ms for 5.7, and schedulers 5.5 for 6.0 | A pod's own memory rose from 21 to 103 MB |
| The interpreter's code on huge pages too | 5.7 and 5.6 ms | No further gain |
| A scheduler prefers the same decode pods, up to 15% dearer | Ten cells, simulated once: 5.7 regular frames a request for 6.1, and 1.04 declines for 0.94 | Decode pods are packed nearly full, so the preferred one often has no room |
| A watcher holds statuses for 25 ms, not 40 | 76 internal packets for 71, with 54 servers and four schedulers, short of CPU | No gain |
| A pod whose status was merely late reports directly for 1 s, not 5 | 72 internal packets for 70, with four schedulers | No gain |
| A follower waits for its watcher's next batch before it asks a pod | A vanished pod's streams paused up to 0.92 s, for 0.39 | It failed the tests of failover |

Three more were judged without being built.

- **Longer delays for acknowledgements.** Linux holds one for at most the round trip or 40 ms, whichever is longer, and no option of a socket raises that. Frames come 200 ms apart.
- **Datagrams for frames** would save a sixth of a region's packets. But a default receive buffer holds about 0.2 s of a scheduler's frames, so each stall of its host would become a storm of replays.
- **Waking a machine's pods together** gains only from about six for each core at once, as the table shows. That would delay their timers by tens of milliseconds.

**Wrong guesses.** We expected a pod's private bytecode and page tables to be what is cold, so that shared native code or huge pages would halve its cost. Neither did.

## What stands in the way

- **A pod wakes for each step of a request,** and each wake-up costs 150 µs or more before it does anything. No function of ours has over 4% of a pod, outside the kernel.
- **On a crowded machine, pods sent each status to two schedulers on average, not one.** A follower asks the pod itself once a relayed status is 8 ms late, and is then told directly for 5 s. The live region had about 15% of such copies.
- **In ten cells, a request takes 8.7 token frames, against 3.7 in one.** Each of the nine small models has about four decode pods, and all 60 schedulers use them. Sending one frame to each cell would need a relay for tokens.
- **Following the whole fleet takes 94 ms of a scheduler's second** (`lanternfall_lab.studies.cells.following`). A third is ranking, and a sixth is cache keys. Keys in columns would save an estimated 5% of a scheduler.

## Each run against 0.3.1

`make bench` ran live on one quiet 32-core AMD machine with Python 3.11, three times each and alternately, with 78,552 requests
a run. Every run was held and at least 99.99% good, with a p99 TTFT of 3.7 s and no wrong or lost reply.

| | `130ed6e0` (0.3.1) | **`33fe3b04`** |
|---|---|---|
| A scheduler's CPU a request, ms | 6.18, 5.72, 5.49 | 4.94, 4.58, 4.60 |
| The whole cluster's cores | 11.56, 10.68, 10.26 | 7.94, 7.37, 7.39 |
| Median first token, ms | 201, 196, 197 | 224, 220, 222 |
| p99 gap, ms | 222, 210, 209 | 214, 213, 214 |

By the medians, a scheduler takes 20% less CPU, and **the whole cluster 31% less.** The aim of 45% is missed. The load generator also took 11% less, so some of that gain may be the machine's.
First tokens came 24 ms later, since schedulers gathered new requests. They now do that [only when short of CPU](what-sleeping-costs.md).

One cell of 144 servers (`python -m lanternfall_lab.studies.one_cell`) ran in the same way, with 9,031 requests a run.

| | `130ed6e0` (0.3.1) | **`0762df35`** | Ratio | Aim |
|---|---|---|--:|--:|
| The product's CPU a request, ms | 16.62, 16.05, 15.88 | 11.94, 11.80, 11.96 | 0.74 | 0.55 |
| Idle cores | 1.29, 1.29, 1.33 | 0.49, 0.48, 0.48 | 0.38 | 0.33 |
| Internal packets a request | 66, 67, 66 | 37, 37, 37 | 0.56 | 0.5 |
| Good, % | 96.9, 97.1, 97.9 | 98.2, 98.3, 98.0 | | |
| p99 first token, s | 5.6, 5.7, 5.4 | 6.2, 6.0, 6.1 | | |
| p99 gap, ms | 216, 216, 215 | 212, 212, 212 | | |

**All three aims are missed, and the p99 first token is 10% later,** though fewer requests are refused.
[The journal](what-sleeping-costs.md) has the profile. `python -m lanternfall_lab.studies.store_cost` divides
[the store's part](what-the-store-spends.md) by process.
