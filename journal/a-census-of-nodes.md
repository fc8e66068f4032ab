# A census of nodes

**Problem.** We claim that no node's load grows with the fleet, and had no repeatable way to see it. [The final figures](#the-final-figures) are below.

| Way to measure | Verdict |
|---|---|
| Real processes | An idle pod takes 0.4% of a core, so three cores hold a few hundred. Kept for the cost of a process (`--live`) |
| One real node among played peers | The played peers must be rewritten whenever the protocol changes. Kept only for the store |
| **Meter a sample of nodes in the simulator** | It runs the real cores at any size. It leaves out sockets, HTTP, records, settings and the fleet clock |

The simulator gives every node the true member list, so the registry is metered in a run of its own. What a core spends on each new member list is in neither.

**What it cannot tell.** It does not report how many requests were served. A pod's CPU *fell* from 8,640 servers to 34,560, and we did not find out whether that
was the machine's noise, the sample or less work. Each figure is one run, 20 s after a cold start.

**What it found.** A scheduler's memory grows sixfold from 864 servers to 8,640, since its prefix index covers the region. A pod's connections double.

## An idle pod

It wakes 20 times a second, and each wake costs about 0.2 ms. Four of those checked the size of the process. That check now waits a second while the process is idle.
Live, alternating, a pod took 0.40, 0.41 and 0.43% of a core before, and 0.35, 0.38 and 0.35% after. Four more wakes are the lab's memory audit, which we left alone because it
is a checker. Of its 19 MB, 16 are private pages, and we did not try to cut them.

## The dashboard

At 8,640 servers a snapshot is 2.2 MB, and the page drew a tile for each pod. It now gets each region's totals and its 150 least healthy pods: 237 KB. Building both takes 66 ms.
Those figures are from made-up answers, and not from a running fleet of that size.

## The final figures

The manual gave these for the code at about `2a4500c6`, and now has only the main rows.

lanternfall census 864 8640 34560 --regions 1

This runs the first region of the `servers` fleet at each size, in the simulator, under `peak` at load 0.6. It takes about 25
minutes and 26 GB, nearly all for the last size. Each figure is the mean of the higher half of a sample of nodes, over 10 s after 20 s
of warm-up. All figures on this page are from single runs on a shared 2.1 GHz Xeon, where CPU times vary by tens of percent.

### Serving (simulated)

CPU is that of a node's own decisions, without sockets, HTTP or records, which take a live scheduler about half a core more. Memory
is what the node holds beyond its program. Connections are the peers that it would still be connected to, in each direction.

| Servers in six regions | Node | Cores | MB | Connections | Messages/s |
|--:|---|--:|--:|--:|--:|
| 864 | Scheduler | 0.041 | 11 | 254 | 1,221 |
| 8,640 | | 0.078 | 72 | 283 | 1,347 |
| 34,560 | | 0.078 | 146 | 470 | 1,704 |
| 864 | Pod | 0.0023 | 0.7 | 80 | 80 |
| 8,640 | | 0.0035 | 0.8 | 166 | 93 |
| 34,560 | | 0.0020 | 0.7 | 165 | 80 |
| 864 | Controller, for this one region | 0.0004 | 0.1 | 10 | 7 |
| 8,640 | | 0.0022 | 0.7 | 82 | 54 |
| 34,560 | | 0.0062 | 2.9 | 322 | 210 |

The whole fleet of 34,560 was not run. At the two smaller sizes, `lanternfall census 864 8640` runs all six regions:

| Servers | Node | Cores | MB | Connections | Messages/s |
|--:|---|--:|--:|--:|--:|
| 864 | Scheduler | 0.077 | 12 | 462 | 1,579 |
| 8,640 | | 0.107 | 95 | 810 | 1,803 |
| 864 | Pod | 0.0028 | 0.8 | 96 | 96 |
| 8,640 | | 0.0026 | 0.9 | 186 | 112 |
| 864 | Gate | 0.0033 | under 0.1 | 158 | 364 |
| 8,640 | | 0.0023 | under 0.1 | 50 | 146 |
| 864 | Controller | 0.0014 | 0.4 | 50 | 33 |
| 8,640 | | 0.0091 | 3.8 | 482 | 314 |

### Membership (simulated)

The same command meters the registry of pods by itself, while pods are preempted and replaced. Add these figures to
those above. It mostly uses the same connections.

| Servers in six regions | Node | Cores | MB | Messages/s |
|--:|---|--:|--:|--:|
| 864 | Scheduler | 0.0003 | 0.1 | 129 |
| 8,640 | | 0.0006 | 0.8 | 174 |
| 34,560 | | 0.0018 | 3.2 | 386 |
| 864 | Pod | under 0.0001 | under 0.1 | 2 |
| 8,640 | | under 0.0001 | 0.5 | 3 |
| 34,560 | | 0.0002 | 2.0 | 4 |

## One region at three sizes

    lanternfall census 864 8640 34560 --regions 1       # 25 minutes and 26 GB

This simulates one region of `servers` at each size, under `peak` at load 0.6. Each figure is the mean of the busier half
of a sample of nodes, from one run at about `2a4500c6` on a 2.1 GHz Xeon. CPU is that of a node's decisions alone: sockets,
HTTP and records take a live scheduler about half a core more.

| Node | Servers in six regions | Cores | MB of state | Connections | Messages/s |
|---|--:|--:|--:|--:|--:|
| Scheduler | 864 | 0.041 | 11 | 254 | 1,221 |
| | 8,640 | 0.078 | 72 | 283 | 1,347 |
| | 34,560 | 0.078 | 146 | 470 | 1,704 |
| Pod | 864 | 0.0023 | 0.7 | 80 | 80 |
| | 8,640 | 0.0035 | 0.8 | 166 | 93 |
| | 34,560 | 0.0020 | 0.7 | 165 | 80 |
| Controller, for this one region | 864 | 0.0004 | 0.1 | 10 | 7 |
| | 8,640 | 0.0022 | 0.7 | 82 | 54 |
| | 34,560 | 0.0062 | 2.9 | 322 | 210 |

Schedulers and pods meet the target for CPU and messages. **A scheduler's memory still grows with its region,** mostly for
the prefix index, and **a controller's load with the fleet,** since it hears every scheduler. So does a pod's list of members,
which is left out here. [The journal](a-census-of-nodes.md#the-final-figures) has that, and all six regions together.

Live, three store nodes shared three cores with 8,640 stand-ins for pods (`python -m lanternfall_lab.studies.node_census.store_load 8640`).
After a cold start every pod had found a scheduler in 52 s, which cost the store 6 ms of CPU for each. Idle, it took 0.3 cores.
