# A census of nodes

**Problem.** We claim that no node's load grows with the fleet, and had no repeatable way to see it. [The figures](../docs/census.md) are in the docs.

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
