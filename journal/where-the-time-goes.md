# Where the time goes at full size

**The question, written before the machines were started.** One machine holds one cell, which is a sixtieth of the target. It cannot show what 60 cells, 15 link emulators,
a store in five regions and a real network add to a request, nor which machines are last and why. So before choosing what else to speed up, we ran all 8,640 servers at the full
22,000 requests/s, for as short a time as gives warm caches. We expected a miss: the records had not yet carried that rate on one machine, and twelve models held only 0.9 in simulation.

## The first table

One [drill](../docs/drills.md) of `9211946e` on Python 3.14, seed 7601: six regions, 360 schedulers, 12 models and 10,000 tenants, with default shedding. It had 200 virtual machines with 1,391 cores, of
which 180 served and sent the load. Their traffic goes through tunnels on their own cores, and their processors differ. No slow machine was replaced. `drill.time_table` prints most of these figures.

**It was not held: 47.1% of 21,895 requests a second were good.** No reply was wrong or lost. Usage stopped advancing in the first seconds, and was not checked.

| | Measured | The limit | How the limit was counted |
|---|--:|--:|---|
| Good requests in the scored 120 s | 1,237,916 | 2,627,415 | All that were offered, since the load is open-loop |
| CPU a request, and cores | 39.7 ms, 869 | 9.0 ms, 197 | The sum of the next three rows |
| Of that, schedulers, pods, gates and the store | 21.8 ms | 3.3 | An estimate of 2.2 ms for 60 writes, tokenising, one plan and 13 messages, on machines that are 1.5 times slower |
| Load generators and link emulators | 4.5 ms | 4.1 | The lab's 2.75 ms in one cell, times 1.5. It includes the simulated engines, which are measured under pods |
| The machines' network | 15.4 ms | 1.6 | 0.06 ms a packet as measured, for the 26 packets that the promises need, and not 242 |

Processes' times add up to 2 ms more than the machines', since the kernel samples them differently.

| Step or phase | Half of the machines | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Starting the nodes, s | 43 | 43 | 44 | 1 |
| Adding tenants, on the first machine alone, s | | | 51 | |
| Starting the load generators, s | 4 | 5 | 14 | 9 |
| Warm-up, 180 s: a machine's p99 gap, ms | 446 | 494 | 1,820 | |
| Scored, 120 s: the same | 455 | 533 | 1,536 | |
| A quarter of one region's decode servers preempted, 40 s: the same | 474 | 592 | 1,751 | |
| Twice the load, 30 s: the same | 454 | 562 | 1,297 | |
| Ending the last replies, s | 21 | 30 | 81 | 51 |

The four phases of load have a fixed length, so they show each machine's lateness in place of its end. They were 55.5, 47.1, 42.1 and 17.7% good.

| One request, in the scored time | Typical | The slowest 1% |
|---|--:|--:|
| First token, ms | 631 | 7,127 |
| Gap, ms | 196 | 468 |

| Share of the cores' time, in the scored time | Computing | In the kernel, mostly sending | On disk | Withheld by the host | Idle |
|---|--:|--:|--:|--:|--:|
| The first 90% of serving machines, by p99 gap | 36% | 28% | 0.1% | 6% | 30% |
| The last 10% | 32% | 25% | 0.1% | 25% | 18% |
| Link emulators and the store | 21% | 33% | 0.5% | 10% | 35% |

**What they waited for.** Cores were idle because the work queued behind single threads: a scheduler's took 0.77 of a core on average, and a link emulator's tunnel carried 105 MB/s of the 110 that it can.
A request's pods also waited 17 ms for a core, and its scheduler 3. GPU lanes were 27% idle while 22% of requests were refused.

**Why the last were last.** They were slower machines, and had no more work or faults: their hosts withheld four times as much, and their processors were 8% slower. Machine 50 lost half of its time, and was last in both steps that have a tail.
But the median machine was 48% good, so the tail did not decide this run.

### What the packets were

Only 3% of one scheduler's requests went abroad, yet every link was full. We captured our own traffic for 4 s in the scored time, and sorted it by the tag that starts each packet.

| Sent each second | One link, mean of 2: MB | Packets | One serving machine, mean of 30: MB | Packets |
|---|--:|--:|--:|--:|
| `SaveFacts` and its answers | 50.2 | 7,700 | 7.3 | 940 |
| `Summary` and `CellDigest` | 20.2 | 510 | 7.0 | 180 |
| Lists of members, and addresses | 1.7 | 1,700 | 3.0 | 600 |
| Offers and token frames | 1.6 | 1,750 | 4.2 | 2,100 |
| Statuses and usage reports | | | 0.4 | 1,280 |
| Clients that had left their own machine | | | 5.0 | 5,270 |
| Bare acknowledgements | | 22,150 | | 14,370 |
| In all, with the store and the rest | 86.2 | 37,200 | 28.3 | 26,300 |

So the cost of one request, which one cell shows and which we had meant to halve, was the lesser problem. Four things grow with the fleet, and each of them feeds the others:

1. **Late facts are sent again to every region,** with no budget. A request's facts took 60 KB on the wire.
2. **Every scheduler sends whole tables to every other cell and region,** 40 to 48 KB at a time. Reading them and ranking pods took about a quarter of a scheduler's samples, and writing tokens a tenth.
3. **Whole lists of members are sent again** whenever a registrar is slow, and about 2,000 pods restarted, presumably to change their model.
4. **Clients leave slow schedulers for equally slow ones:** there were 601,530 resumes, and their streams then crossed the network.

**Wrong guess:** that a burn of a few seconds finds the slow machines. In a trial on four machines, the burn showed nothing withheld, and the load then lost 13 to 20% on two of them. Hosts also withhold time from a machine that wakes often.

## After the first repairs

**The question, written before the machines were started.** The four storms were each mended in simulation or on one machine. Are they gone on real networks, and what is next? Six regions of three cells
are the smallest fleet that has siblings, summaries of several cells, recorders of their own and the large fleets' member lists.

One drill of `4c29e711`, seed 7602: 2,592 servers and 108 schedulers on 74 machines with 448 cores, for 80 s after 150. Its hosts withheld 17% of the time, twice as much as in the first run, and its processors were a quarter slower.

**The storms were gone, and the load was still not held:** 70.4% of 6,719 requests a second were good, and about 96% at the start of the ramp, which is half of that load. No reply was wrong or lost.

| | 8,640 servers, before | 2,592 servers, after |
|---|--:|--:|
| One link: MB and packets a second | 86; 37,200 | 7.9; 10,800 |
| One serving machine: the same | 28; 26,300 | 11; 14,400 |
| CPU ms a request: schedulers, pods, the network, in all | 12.5; 8.6; 15.4; 39.7 | 10.2; 6.3; 11.6; 33.5 |
| Usage behind, at most | The whole run | 22 s |
| Fell behind, refused, late first token | 22%, 22%, 8% | 14%, 9%, 6% |

The fleets differ in size, so this does not show what the repairs gain at full size. What was left:

- **Stalls.** Cores were a third idle, yet even machines that lost 1 to 2% of their time were only 83 to 95% good, since their streams decode elsewhere.
- **1,600 pods restarted in four minutes.**
- **Half of all packets were bare acknowledgements,** and a fifth were events for clients that had left their own machine.
- **The billed cache hits of 2 accounts in 27,267 differed** from what their clients had been told, which failed the drill. Requests, prompt tokens and completion tokens matched.

## The second table

**The question, written before the machines were started.** Since that run, [slack follows stalls](holding-load-on-stalling-hosts.md), [clients leave less readily](leaving-in-a-crowd.md) and the dealer moves fewer pods.
Only full size shows whether the storms stay away with ten cells a region, and whether the records carry 22,000 requests/s. This is the first run again, with the same seed and shape.

### The fleet did not start

These machines were a third slower than the first run's, and two starts in a row hung. After two minutes the schedulers still listed no member but themselves, while the store took about 3,000 heartbeats a second on each node.
A pod that finds no record of its schedulers stayed at the store, read the whole table and sent heartbeats, in case they run under other names. When pods looked before the schedulers had joined, thousands stayed, and the store
was then too busy to list the schedulers. **Wrong guess:** that pausing the pods for 12 s would let the schedulers in. It did not, perhaps because the store's queues were longer than that.

Now about 64 pods stay, and twice as many in each round that finds no record. On the same machines, the next start took 57 s. That is one start.

### The load was not held, and the drill gave no result

The failed starts left time for only 120 s of warm-up and 80 s at the full load. **The drill never finished,** so these figures are from each machine's progress lines and `vmstat`. They count requests by when they ended.
The code was `9835a617`, with that fix and two small ones. Usage and the limits were not checked, and there are no figures for single requests. No request that ended was wrong or lost.

| At the full load | The first run | This run | The limit |
|---|--:|--:|--:|
| Speed of the processors | 87 | 58 | |
| Good | 47.1% | 53.0% | 100% |
| Fell behind, refused, late first token | 22%, 22%, 8% | 13%, 24%, 9% | |
| Good on half of the machines, on 90%, and on the worst, at least | 48%, 28%, 6% | 54%, 37%, 13% | |
| Starting the nodes, s: half of the machines, 90%, the last | 43, 43, 44 | 57, 57, 57 | |
| Ending the last replies, s | 21, 30, 81 | **No machine had after 200** | 10 |
| The first 90%: computing, kernel, disk, withheld, idle | 36, 28, 0, 6, 30% | 36, 30, 0, 5, 29% | |
| The last 10%: the same | 32, 25, 0, 25, 18% | 34, 27, 0, 20, 19% | |
| One link: MB and packets a second | 86; 37,200 | 36; 27,100 | |
| Of that, `SaveFacts` and summaries, MB | 46; 20 | 22; 4.5 | |
| One serving machine: MB and packets a second | 28; 26,300 | 20; 24,700 | About 3,200 packets |

The last tenth are by good share here, and were again those whose hosts withheld most. The two runs differ in processors and warm-up, so they do not show a gain.

## What stands in the way

1. **The store does not keep its majority at this size.** Its streams lost their quorum, 34 of about 60 sampled schedulers were connected, and the controllers moved no pod at all. Each recorder held 300 to 560 MB after 150 s.
   Recorders then refused facts, and those went abroad: 22 MB/s on each link. At three cells a region none of this happened. We have not traced what tips the store over.
   Each scheduler has up to four connections to it, and 3,211 were made. NATS also runs on four threads now, and pacers gather messages, neither of which the first run had; but that run lost its quorum too.
2. **Some streams did not end.** On every machine, the load generators were still waiting 200 s after the load. The connections that we sampled were 200 to 380 s old, and were still receiving small writes, presumably keep-alives.
   Their deadlines had not been seen to pass. We suspect that they waited for the records, but did not trace it. A drill should also stop waiting, and count them.
3. **Packets.** A packet costs these machines 0.06 ms, half of them are bare acknowledgements, and a quarter are events for clients that left their own machine. [Waking less often](what-a-wake-up-costs.md) is all that has cut a pod's CPU.
4. **Failovers.** The sampled schedulers counted one for every eight requests, although no pod was lost.

## The third table

**The question, written before the machines were started.** The logs showed [why the store lost its majority](the-stores-majority.md), and that the streams which never ended were resumes that no recorder would save.
Those causes are mended on one machine, where the played clients starve before they reach the target's number. [One region](one-region-and-the-racks.md) is now close to held. Only the full size has 500 real clients of the store,
real links between its nodes, and 22,000 requests/s of facts. Does the store keep its majority there, does usage keep up, and how far is the rest from one region? We score two minutes, with the machines and schedulers of six such regions.

One drill of `ebcf4e7b`, seed 7601: 540 schedulers on 180 machines of 8 cores, and 20 for the links and the store. No slow machine was replaced.

**It was not held: 61.3% of 21,871 requests a second were good,** and 86% at the start of the ramp, at half of that load. No reply was wrong. **88 requests counted as lost,** and 3,590 as errors, all in one region.
One machine there ended its replies 130 s after the load, and its logs could not be fetched. A drill counts a stream as lost if it is open 120 s after the load, which is before its deadline. We do not know whether these would have ended.

| | The first run | This run | One region | The limit |
|---|--:|--:|--:|--:|
| Good | 47.1% | 61.3% | 94.0% | 100% |
| Fell behind, refused, late first token | 22%, 22%, 8% | 8%, 20%, 10% | 3%, 2%, 1% | |
| First token, ms: typical, and the slowest 1% | 631; 7,127 | 634; 8,128 | 563; 4,764 | |
| Gap, ms: the same | 196; 468 | 159; 385 | Not noted; 227 | 250 |
| Speed of the processors | 87 | 64 | About 55 | |
| CPU ms a request: schedulers, pods, the network, in all | 12.5; 8.6; 15.4; 39.7 | 16.0; 7.3; 13.0; 41.3 | 12.7; 7.7; not noted; 34.7 | 9.0 in all |
| Starting the nodes, s: half of the machines, 90%, the last | 43, 43, 44 | 62, 63, 63 | | |
| Ending the last replies, s | 21, 30, 81 | 22, 35, 130 | | 10 |
| The first 90%: computing, kernel, disk, withheld, idle | 36, 28, 0, 6, 30% | 35, 23, 0, 9, 33% | | |
| The last 10%: the same | 32, 25, 0, 25, 18% | 33, 22, 0, 28, 17% | | |
| Usage behind | The whole run | 102 s, and mostly unknown | 13 s | 60 s |

The last tenth were again the machines whose hosts withheld most. The runs differ in machines and schedulers, so the 14 points are not a measured gain.

**The log opened this time, and the store still lost its majority,** with 270 such lines in its logs. One link's host withheld half of its time. Usage was not counted through the load within 60 s of its end, so it was never compared.

What stands in the way now:

1. **Summaries filled the links:** 21 MB/s on the one that we sampled first, against 4.5 before. [Lateness made followers ask for their own](gossip-at-full-size.md). That is mended in simulation only.
2. **Digests** take 6.9 MB/s on each serving machine, ten times its tokens, and grow with cells times schedulers.
3. **The store's links are too slow for the facts,** even [with few summaries](one-region-and-the-racks.md#480-racks-at-25000-requestss).
4. **Two models, presumably those that rose, were 26 and 34% good,** while 29% of lanes idled. We infer that the controller, without its store, moved too few pods.

## `make bench` again

Three alternating runs of `130ed6e0` and `ebcf4e7b`, on 32 cores. The host was busy during the first three runs, in that order. No reply was wrong or lost.

| | `130ed6e0` | `ebcf4e7b` | Ratio of the medians |
|---|---|---|--:|
| A scheduler's CPU a request, ms | 6.77, 6.40, 5.99 | 5.65, 4.64, 5.09 | 0.80 |
| The cluster's cores | 12.64, 11.68, 11.10 | 9.00, 7.44, 8.12 | 0.70 |
| The median first token, ms | 235, 206, 196 | 206, 201, 202 | |
| The p99 gap, ms | 273, 239, 211 | 223, 212, 212 | |

The last pair was the only quiet one, and gives 0.85 and 0.73. So the ratios are no better than at `33fe3b04`, but the median first token is no longer 24 ms worse. The first run of `130ed6e0` was not held.

## Against the first version

Three alternating runs of `make bench` at `7c00cd5` and `be52114d`, on 32 quiet cores. All six held their load, and no reply was wrong or lost.

| | `7c00cd5` | `be52114d` | Ratio of the medians |
|---|---|---|--:|
| A scheduler's CPU a request, ms | 3.63, 4.02, 3.54 | 4.71, 5.11, 4.94 | 1.36 |
| The cluster's cores | 5.79, 6.41, 5.63 | 7.54, 8.17, 7.92 | 1.37 |
| The median first token, ms | 235, 235, 234 | 202, 203, 204 | 0.86 |
| The p99 gap, ms | 213, 213, 214 | 213, 215, 212 | 1.00 |

So 0.3.1 took twice the cores of the first version, and we take 1.37 times as many. The aim would have been about 1.1.

## `make bench` for the release

Three alternating runs of `130ed6e0` and `2c8e7698`, on 32 cores. All six were held for all, and no reply was wrong or lost. The host was busy during the second run of ours and the third of the old one.

| | `130ed6e0` | `2c8e7698` | Ratio of the medians |
|---|---|---|--:|
| A scheduler's CPU a request, ms | 5.31, 5.34, 6.24 | 4.76, 5.46, 4.64 | 0.89 |
| The cluster's cores | 9.91, 10.05, 11.78 | 7.69, 8.82, 7.52 | 0.77 |
| The median first token, ms | 196, 197, 196 | 202, 204, 201 | 1.03 |
| The p99 first token, ms | 3,688, 3,687, 3,689 | 3,709, 3,737, 3,709 | 1.01 |
| The p99 gap, ms | 211, 210, 211 | 212, 216, 214 | 1.01 |

These ratios are worse than [the earlier 0.80 and 0.70](#make-bench-again), and replace them. Our own quiet runs took the same CPU both times. It is the old release that took less on this quieter host, so a busy host had flattered us.
