# A drill that proves itself

**The problem.** [The only run of 8,640 servers](a-region-that-recovers.md) was spoiled by its own harness. Its preemption picked no server, 229 events had no effect, five slow machines
decided another run's score, and no logs were kept. Such a run is too costly to repeat. Nothing on this page was run on many machines.

## Why events had no effect

We ran the emulated cloud's own code with 8,640 servers on 256 machines, against one process that stood in for all pods and supervisors. Single runs, on a shared machine:

| | Before | After |
|---|--:|--:|
| Cores, with no event | 0.40 | 0.11 |
| A quarter of 1,440 servers preempted, with a core to itself | 360, in 5.9 s | 360, in 1.0 s |
| The same, with a quarter of a core and answers that take 50 ms | **0** | 360, in 6.5 s |
| A rolling restart's 128 events, applied after 40 s | **39**, with a full core | 128, with 0.18 |
| Nodes that it had drained by then | 123 | 499, which is all |

There were five causes:

- **Every pod of the region was asked at once whether it decodes,** even for an event on one cell. All 1,440 calls shared one 2 s limit, so they timed out together, and silence was taken for no.
  Now only candidates are asked, 64 at a time, twice each, and only until there are enough. Silence is counted.
- **The cloud had no CPU to spare.** It sorted all pods once for each machine each second (0.32 s a round). Each drain parsed `cluster.json` (32 ms) five times a second. A preemption saved the books once for each pod (3.0 s for 360).
- **Events were applied in turn,** so each slow one delayed the rest, and 3,000 changes of links' rates queued among them. Those that were left when the load ended were dropped.
- **A scheduler had 300 s to drain,** and 3% of replies take minutes. So a phase of 120 s could hardly restart more than the first scheduler of a cell. We found this by reading. Drills now allow 10 s, and clients resume the rest.
- **An event counted as effective once it had picked a node.** So the 229 were only those that were never applied or picked none.

**The proof found another at once.** In the first drill with `stale-directory`, tiered pods dropped 0 blocks. An eviction took its share from host memory, and counted the replicas there, which cannot be evicted.
Earlier results of that scenario on tiered fleets may therefore have had less eviction than they say. We did not repeat them.

We considered having the cloud report success itself. But it was the part that failed, so the drill reads the supervisors' process ids and the emulators' meters. A link's ordinary wandering is proved only by its emulator's answer.

## Slow machines

| Option | Verdict |
|---|---|
| Leave slow machines out of the score | It would choose the result. A machine that is lost now counts as errors, too |
| Replace a machine once the cluster runs | Its nodes would rejoin with empty disks, and every start would differ |
| **Burn for 10 s before any node starts, and have an unfit machine leave** | The others only wait. No machine runs anything for another |

The limit of 15% is a guess: machines that lost 15 to 29% had most of [one run's](full-size-live.md) late requests. A host may turn busy after the burn, so each phase reports withheld time too.
Our own machine withheld none, so we could test the leaving only with a limit of 0.

**Clients could not leave a slow machine,** though they follow hints. Its schedulers were a tier of their own, and the shipped client never leaves a tier that is mostly slow, since that usually means overload.
They are now only a preference within the region's tier. Sending every client to any scheduler would be truer, but [the tunnels cannot carry that](full-size-live.md).

## Staging for one phase

`stale-directory` and `preemption` change the policy for a whole run, which would spoil the scored time. So schedulers take a cue, and put the policy back afterwards.
`herding` brings a fleet of its own, in which shipping KV cache pays. Our small drill of racks shipped none, so the phase shows only what a slow link does to ordinary traffic.

## The minutes before the load

| Step, on four cores | Seconds |
|---|--:|
| Adding 10,000 tenants, with six regions, five store nodes and 12 schedulers | 85 |
| **The same, by four clients at once** | **39** |
| Starting 72 servers in one region; of that, before the first pod is forked | 7; 3.7 |
| Starting 288, beside other work | 22 |
| Starting 36 servers in six regions | 19 to 21 |
| Starting one machine's 48 pods of the 8,640, with one store node and no other machine, less the 30 s that it waits for those | 22 |

**Wrong guess:** that tenants were slow because each page goes to every scheduler. Twelve schedulers took nearly as long as 236 had. A page waits for two rounds of commits across regions, and store nodes used more CPU than
schedulers did. Listing the tenants in the fleet file would take no time, but would put them in every `cluster.json`, and would not be how an operator adds that many. We did not try it.

**We did not shorten the start,** and could not reproduce its minutes. A machine's own pods are all forked within 5 s. Most of the rest is the store's forming across regions. The cloud's load, above, may have added to it.
A drill now times each step, so the next large run will say.

## On four network namespaces

Three drills had two regions each, and one machine was refused and replaced in each. With 24 servers, the preemption, the dark region, the rolling restart, the store node's restart, the cell's loss and the cold start were all proved.
Usage was at most 27 s behind, and then exact for 4,511 requests. With eight racks at load 0.3, a rack vanished with 914 streams and five partial transfers, all 946 of the crowd were good, and usage was exact for 11,192.
That drill failed, rightly, on its evictions. In the third they dropped thousands of blocks, and a machine that we stopped had its requests counted as errors.

An idle store's `counted_through` moves only about every 30 s, so the last check of usage waits that long.
