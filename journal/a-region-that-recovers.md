# A region that recovers, and 8,640 servers live

**The problem.** [The first live region](one-region-live.md) fell from 98% good to 55% and stayed there, and its usage was never checked.

All runs are [drills](../docs/drills.md) with default shedding, one each, on a new seed each. The machines were virtual, and their traffic went through tunnels on their own cores.
Hosts withheld CPU time unevenly, so runs differ by more than our changes, and no run shows what one change gained in good requests.
Each question was written down before its machines were started.

| Run | The question, which one machine cannot answer | Servers, schedulers | Machines × cores | Load | Good | Usage |
|---|---|---|---|--:|---|---|
| 1, `334bbb4c` | A scheduler, its pods and their clients take 1.3 cores here, and took 3 there. Why? | 360, 10 | 10 × 6, 5 × 2 | 1.0 | 89.2% over 40 s | Exact for 166,240 requests |
| 2, `1d4d1cdd` | Does a region hold with twice the schedulers? | 1,440, 80 | 40 × 6, 5 × 4 | 1.0 | 85.9% over 180 s | Most records had not reached the store |
| 3, `97b86cc1` | What do gates, links and far streams add? | 6 × 144, 48 | 24 × 6, 20 × 2 | 0.8 | 98.8% over 50 s | Exact for 609,912 |
| 4, `663b36ac` | Does a region hold for ten minutes on larger machines, and are its bills right after the restarts? | 1,440, 80 | 40 × 8, 5 × 4 | 0.85 | 96.9% over 600 s | Exact for 3,261,170 |
| 5, `e93539f1` | Does it hold less, on machines that we can afford at full size? | 1,440, 80 | 40 × 6, 5 × 3 | 0.6 | 86 to 95%; stopped after 100 scored seconds | Not checked |
| 6, `e93539f1` | What do those same machines hold, the slowest included? | 1,440, 40 | The same | 0.33 | 99.3% over 600 s | Exact for 803,793 |
| 7, about `0cabdcc1` | Do the store, the settlers, the controller, the links and the bills work with all 8,640 servers? | 6 × 1,440, 236 | 235 × 5, 21 × 4 to 8 | 0.33 | 99.1% over 600 s | **2.0 million of about 7.1** |

No run that finished had a wrong or lost reply, or a node over a limit. [The benchmarks](../docs/benchmarks.md#large-fleets-live) have the phases.

## What fed the collapse

| Cause | Change | Evidence |
|---|---|---|
| Each resumed completion read a page of the log, only for the metrics | It asks the scheduler that accepted the request | The store stayed at 4 to 5 cores through 600 s of run 2, with up to 70 resumes a second |
| That still read the log if the scheduler was dead | It never reads the log | In run 2, losing a cell took NATS from 2.7 cores to 6.2. After every node was killed it stayed at 11 to 14 for four minutes, with 1.3 GB of records waiting. In run 4 the backlog was gone in two minutes |
| Schedulers that were slow in turn passed streams round without end | A budget: all open streams once, and then 1% of requests | Only a simulated test isolates it. Clients that miss a heartbeat still leave, and runs 2 and 4 had 5 to 100 resumes a second |
| Every change of one pod woke all 1,440 at once, and each walked the member list five times | The list keeps those answers up to date, and news of pods waits for each pod's next renewal | About 23% of pods' samples in run 2, and 3% in run 4 |
| A scheduler has one core, and took up to 0.83 of it at the usual load | Eight for each cell, and not four | The busiest took 0.68. But all of them together took 11.5 ms a request, against 7.3 in the smaller run 1 |
| Every machine fetched every machine's list of nodes each second | It fetches the lists that changed | By arithmetic, 300 MB/s from one machine at full size. Not measured |

At twice the load, runs 2 and 4 served 19% and 28% more good requests a second than in their scored time. The trouble on two cores did not recur either: 36 servers fell to 4 good requests a second while
the store's processes took the cores, and were back at 59 of 69 in the 15 s after the overload.

We also considered moving only streams that are about to be late. A stuttering scheduler spoils gaps and not pace, so its streams would have stayed. That was not built.

## Where a machine's CPU goes

Cores, for one machine with 36 pods at about 90 requests a second:

| | Run 1: one scheduler, 2 cells | Run 2: two schedulers, 10 cells |
|---|--:|--:|
| Schedulers | 0.65 | 1.0 |
| Pods | 0.77 | 1.0 |
| Load generators | 0.18 | 0.23 |
| The tunnel, and the virtual machine's own services | 0.76 | 1.1 |
| Withheld by the host, on average | 0.36 | 0.5 |

In run 2, 17% of a scheduler's samples wrote tokens to clients, 12% read and planned requests, and 24% followed and ranked pods. Nothing else stood out. With no load at all a scheduler takes 0.2 of a core.
A region sends about 110 packets for each request, most of them statuses, token frames and their acknowledgements, and so they grow with schedulers. Pods also dial each other 1.3 times a request. We cut neither.
Debian's optimised Python took 8% less than an unoptimised build, on alternate machines of run 3, and later runs used it.

## What limits the load now

**The slowest machines.** In run 4 the median machine's clients were 98.9% good, and five machines of 40 had half of all misses. In run 5, five machines lost half of their CPU time, and their clients were 44 to 88% good
while the median was 99.1%. A drill's clients run on the machine that they load, so they cannot leave it as real ones would. We did not show that quiet machines would hold the full load.

**GPU room, at the full load.** Run 2 refused 1.2% of requests for want of room in its best minute, and 6 to 7% later. The simulator holds that load on 720 servers, with almost nothing to spare.

**A cold start under load.** When every node was killed in run 4, 50,000 streams had to be computed again on empty caches. New requests were 42% good after one minute, and 84% after two.

**Gaps.** Runs 6 and 7 met every test of *held for all* but one: the p99 gap was 264 and 257 ms, of 250 allowed. Frames come every 200 ms, which leaves 50 for slow machines. We did not try a shorter interval.

## What only full size showed

- **Usage fell far behind.** About 100 s after the last phase, the export had 2,042,483 requests, of about 7.1 million that had completed. It had the same 20 s later, and then our machine time ran out. So we do not know
  whether it would have caught up. Until the flood, recorders held under 0.1 GB, so facts did reach the store, and we suspect the settlers. The largest gate and controller, which run them, had grown to over 1 GB, and a store node to 5.9 GB.
  A settler that passes `MAX_HELD` drops pages and reads them again, which could feed itself. That is a guess: we kept no logs. Run 3's regions settled 1,700 requests a second, and this run had 7,300. [It was traced later.](settling-from-afar.md)
- **At twice the load, 1.9 GB of records waited at recorders.** The store's quota is 15.7 MB/s on each link, and a request takes about 1 KB. So that quota would probably not carry 22,000 a second.
- **The preemption did not happen.** The emulated cloud asks all 1,440 pods at once which of them decode, and takes silence for no. It picked none. Run 3's preemption did work.
  Many of the rolling restart's events had no effect either: 229 events in all, while that process had a full core. It works out each machine's pods from the whole list, every second. [Both have been traced and mended](a-drill-that-proves-itself.md).
- **The first start failed.** A link emulator started a relay for every 1,250 pairs of a scheduler and a pod, so about 100, and they took over 30 s. It now counts one cell's pods.
- **Adding 10,000 tenants took about 100 s.** Each page of 250 is sent to every scheduler before the next.
- **`resumes_first` made nearly all refusals of the scored time,** in a few bursts, on a fleet that was 72% idle. One resume that was held back refused its tenant's new requests at every scheduler. [That rule has been narrowed](giving-way-to-resumes.md).

## Wrong guesses

- **That a lower load would hold.** Run 5 had 30% less load than run 4 and did worse. With 80 schedulers, most of a machine's work does not depend on the load.
- **Priority for schedulers,** given 250 s into run 2, did not help the worst machine. Its schedulers still waited for a core 40% of the time.
- **That 5 s is enough for a store node to restart.** With 3 GB on its disk it takes about 20 s, so run 2's rolling restart took all five down. The drill now waits until each takes a write.

## The runs in brief

This is how the manual gave the runs up to `88526b63`.

These are single [drills](../docs/drills.md) of `target`, with 12 models, 10,000 tenants and default shedding. The machines were virtual, and their hosts withheld up to two thirds of the CPU time of
some. Those machines' clients have the worst scores. The journal has the commits and machines of [the first three rows](../journal/where-the-time-goes.md), and of [the rest](../journal/a-region-that-recovers.md).

**No run was held,** which takes 99% good and a p99 gap of at most 250 ms. None had a wrong or lost reply, or a node over a limit, but the first row's run did not finish.

| Servers | Requests/s | Scored | Good | p99 gap | At twice the load, good/s | Exported usage |
|---|--:|--:|--:|--:|--:|---|
| 8,640 in six regions | 21,270 | 80 s | 53.0% | Not known | Not known | Not checked. The store lost its majority, and [some streams did not end](../docs/known-issues.md#seen-in-past-runs-and-not-yet-shown-by-a-test) |
| The same, before the repairs | 21,895 | 120 s | 47.1% | 468 ms | 7,934 | It never advanced |
| 2,592 in six regions | 6,719 | 80 s | 70.4% | 356 ms | Not run | At most 22 s behind. Requests and tokens matched, but the cache hits of 2 accounts in 27,267 did not |
| 8,640 in six regions | 7,319 | 600 s | 99.14% | 257 ms | 13,973 | **2.0 million of about 7.1 million requests,** two minutes after the end |
| 864 in six regions | 1,742 | 50 s | 98.83% | 238 ms | 2,382 | Exact, for 609,912 requests |
| 1,440 in one region | 1,215 | 600 s | 99.28% | 264 ms | Not run | Exact, for 803,793 |
| The same | 3,092 | 600 s | 96.94% | 257 ms | 3,838 | Exact, for 3,261,170, after a flood, a store node's restart, a cell's loss and a kill of every node |
| The same, on smaller machines | 3,749 | 180 s | 85.94% | 301 ms | 3,849 | Not complete, for a cause that has been fixed |

The settlers have [changed since](../docs/benchmarks.md#recording-and-settling). After every node was killed under load, new requests were 42% good after one minute, and 84% after two.

The earlier six-region runs' other phases were this good. The flood's figures leave out the flooder and the dark region.

| Servers | A quarter of a region's decode servers preempted | A flood and a dark region | Twice the load | The time after it | A rolling restart's start |
|---|--:|--:|--:|--:|--:|
| 8,640 | The event had no effect | 98.1% for 120 s | 91.2% | 98.9% | 99.3%, but many of its events had no effect |
| 864 | 98.8% | 98.4% for 50 s | 66.0% | 95.0% | 98.2% |

At 8,640 servers and 7,319 requests/s, the most that any node of a role used in the scored time was:

| | Scheduler | Pod | Gate | Controller | Store node |
|---|--:|--:|--:|--:|--:|
| Cores | 0.76 | 0.09 | 0.35 | 0.61 | 2.34 |
| MB, shared pages included | 444 | 809 | 1,082 | 1,186 | 5,887 |

### Racks at a tenth

At `5c7880cf`, 48 racks of `lanternfall-tiered` served `peak` live at 2,457 requests/s (`--load 0.992 --ramp`), on 70 cores, for 60 s after 150 s. That run was 98.6% good, and so **not held.**
[The journal](../journal/racks-at-a-tenth.md#the-runs-in-brief) has three smaller runs, of which one was only 81.5% good.
