# Far traffic on 36 machines

**The question, written before the machines were started.** [At full size](the-target-for-ten-minutes.md), the machines that emulate the links were saturated with packets, and a quarter of the requests were not good.
The simulator says that a trunk between paired cells cuts the messages across a link by nine tenths. It charges no CPU and has no TCP, and one machine has no network whose packets can run out.
Does the trunk cut the packets and connections on real links, and are the links then no longer the limit?

The smallest fleet that can say has 1,728 servers in six regions, on 36 machines. Five links share each emulator's machine, which then has about the packets of one link at full size.
We run 0.4.0 and then the trunk on the same machines. The control is the trunk with each link on a machine of its own. If those two agree within a point, the links are no longer the limit.

## The result

Three [drills](../docs/drills.md) on Python 3.14, seed 7601, one after another on the same 36 machines of 8 cores. **Each ran once.** The trunk's two ran `4856a56b`, which is before its last tunings. No machine was replaced or left out of a score.

    python -m lanternfall_lab.studies.drill --servers 288 --schedulers 25,22,19,17,14,11 --wire-machines 3 --ramp --warmup 240 --seconds 180 calm:20

No reply was wrong or lost, and usage was exact for 1.7 million requests in each run.

| 4,402 requests/s, for 180 s | 0.4.0 | The trunk | The trunk, with a machine for each link |
|---|--:|--:|--:|
| Good | 94.2% | 97.3% | 95.5% |
| Withheld by the hosts: the first 90% of the machines, and the last 10% | 6.5%, 24.5% | 4.7%, 13.1% | 5.3%, 32.0% |
| Not good, by machine: half, 90%, the worst | 2.9%, 17.0%, 31.5% | 2.3%, 4.8%, 5.5% | 2.4%, 13.1%, 24.8% |
| Good in the warm-up, with the first 90%'s withheld time | 96.8%, 7.3% | 98.0%, 9.7% | 98.1%, 5.8% |
| Packets sent a second, by all the links' machines | 115,000 | 31,000 | 42,000 |
| Their open sockets, two for each connection | 133,000 | 27,000 | Not summed |
| Dials a second | 374 | 32 | Not summed |
| Token frames, or the trunks' batches, a second | 36,600 | 3,400 | Not sampled |
| The tunnel's thread on a link's machine, of one core | 79 to 82% | 37 to 60% | Not sampled |
| Failovers | 1,541 | 529 | 1,431 |
| A scheduler's CPU a request, ms | 11.15 | 11.19 | 11.25 |
| Usage behind, at most, s | 22 | 19 | 12 |

**The trunk cuts the links' packets to a quarter, their sockets to a fifth and their dials to a twelfth,** for no more of a scheduler's CPU.

**The three points of goodput are not a measured gain.** The control should have been at least as good as the second run, and was 1.8 points worse. The worst three machines decide the score, and their hosts withheld 13% in one run and 32% in the next.
So the two runs do not agree within a point, as we had asked. The median machine does agree, at 2.3 and 2.4%, and so does the warm-up. We infer that the links are no longer the limit at this size.

**Wrong guess:** that this fleet would saturate the links' machines as the full size did. With 0.4.0 they were at four fifths, with about 10 retransmissions a second in place of thousands. So this run does not show the trunk curing a collapse. Only the simulator does.

## Where the time goes

The second run, in its scored time.

| | The trunk | The limit |
|---|--:|--:|
| Good | 97.3% | 99.3%, in simulation with perfect machines and links |
| First token, ms: typical, and the slowest 1% | 561; 4,805 | |
| Gap, ms: the same | 192; 222 | 250 is allowed |
| CPU ms a request: schedulers, pods, the machines' network and the links' emulators, in all | 11.2; 5.4; 8.9; 30.3 | 9.0 in all, [as counted before](where-the-time-goes.md) |
| Starting the nodes, s: half of the machines, 90%, the last | 33, 34, 34 | |
| Ending the last replies, s | 17, 24, 28 | 10 |
| The first 90%: computing, kernel, disk, withheld, idle | 26, 17, 0, 5, 52% | |
| The last 10%: the same | 31, 21, 1, 13, 35% | |

The last tenth were again machines whose hosts withheld more, and their processors were a tenth slower. Of the 2.7 points that were not good, 1.2 fell behind, 0.8 were refused and 0.6 had a late first token.

What stands in the way now:

1. **Hosts that stall.** One machine in ten loses up to a quarter of its requests while its host withholds a third of its time.
2. **The records are now most of what crosses a link.** In a sample of 4 s, the store and the recorders sent 10,700 packets a second, and the trunks 3,400. Lists of members sent 1,600.
   The links' machines also carry the store, so the first figure includes its clients in the same region.
3. **[A store node restarted itself](bugs/bug-a-sound-store-node-restarts-under-load.md)** in the second run, and one partition of the log had no quorum at two moments.
