# A controller that hears no pod

## The problem

Every pod reported to every controller each second, and the leader rebuilt its record of every pod from each listing. Driven directly, a second's
work took 67 ms at 8,640 servers and 360 ms at 35,000, and a decision took 0.3 s and 2.9 s. Any lost pod started a decision, and 35,000 spot servers
lose four a second. From 2,160 servers the emulated cloud's listing did not fit a link's burst, so a leader in another region never got one.

## Options

| Design | Verdict |
|---|---|
| Each pod reports to one scheduler, which forwards the reports in a batch | Not built. It saves connections, but the controller still reads every pod |
| Each pod reports to one scheduler, which sends sums | Not built. A frozen scheduler would hide a quarter of its cell, and the region's figures would be rejected |
| Each pod reports to all of its cell's schedulers, and each sends sums and a checksum of who is there | **Chosen.** Any one scheduler is enough. It adds one small message to the five that a pod sends each scheduler each second |
| One scheduler of each region sums the others' reports | Not built. It is what would make the cost flat, but it needs an election, and the rules for silent pods need each scheduler's own word |

The controller asks for a cell's roster when it meets a new checksum. It looks again only at pods that are booting, draining, silent or ejected, or that
a roster or a listing names as changed. The cloud keeps a log of changed names, and sends it 250 at a time. A loss brings a decision forward only
once it is 0.4% of the fleet, so fleets of under 250 pods behave as before. The reconciler counted all of a region's pods for each one that it retired,
and now keeps them in groups.

## Result

`python -m lanternfall_lab.studies.sizing.cost`, with twelve models, `dpp` and the median rate of preemptions. It runs in virtual time, counts decoding
and leaves out sockets. The first two sizes were run twice, and the slower run was on a busier machine.

| Servers | Nodes heard | CPU, ms a second | Longest step, ms | KB a second |
|--:|--:|--:|--:|--:|
| 864 | 25 | 4.1, 7.7 | 10, 20 | 55 |
| 8,640 | 241 | 10.1, 15.0 | 11, 15 | 328 |
| 34,560 | 961 | 51.9 | 305 | 1,344 |

**That is small, but not flat.** The aim was at most a doubling at each step, and CPU grows 2 to 2.5 times and then 5 times. Connections and bytes grow with
the schedulers. At 8,640 servers, about half of the time goes on their reports, and a quarter on dealing, which does not grow.

The providers for Kubernetes and for commands still read and write their whole lists, and were not measured at these sizes.

## What changed for failures

Pods no longer hear a new leader's term unless it drains them. So the fence against a deposed leader's drains moved to the schedulers, which pass them on.
Each order goes through a random scheduler that hears the pod, and is repeated each second, since the controller may hear a scheduler that it cannot reach.
