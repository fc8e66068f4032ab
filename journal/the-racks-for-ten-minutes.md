# The racks for ten minutes

**The question, written before the machines were started.** [The last run of 480 racks](one-region-and-the-racks.md#480-racks-at-25000-requestss) was 91.2% good for two minutes. Its usage fell behind by half a second
each second, and was never compared. Since then far streams have moved to trunks, settling has been redesigned, and schedulers ask about members less often. None of that has run at this size.
One machine cannot say whether the store keeps up, since playing the schedulers takes 18 of its cores, and the load itself takes about 500.

Do 480 racks hold 25,000 requests/s for ten minutes, and then through herding, a stale directory and a preemption in mid-transfer? Does the store keep its majority? Is usage at most 60 s behind, and then exact?
If refusals come in bursts again, what causes them?

We start a few more machines than the 140 that the drill needs, and leave out those whose hosts withhold most before the load. None is left out of a score.

**The second question, written during the second run.** Usage keeps up. Does a successor catch up at this load, and are the totals then exact? Once the scored time is over, we kill all four settlers.

## The result

Two [drills](../docs/drills.md) on Python 3.14, each run once, on 140 machines with 940 cores. The second had other machines, and the fixes below.

    python -m lanternfall_lab.studies.drill --racks 80 --models 1 --workload peak --ramp --schedulers 84,75,66,54,45,36 --wire-machines 20 \
        herding:40 stale-directory:30 calm:15 preemption-mid-transfer:40 calm:15

No reply was wrong or lost in either, no node was over a limit, and every event had its effect.

| | `bb50bcaa`, seed 7801 | With the fixes, seed 7802 |
|---|--:|--:|
| Requests/s, for ten minutes | 25,083 | 24,923 |
| **Good** | **99.36%** | **99.03%** |
| Withheld by the hosts: the first 90% of the machines, and the last 10% | 1.7%, 6.2% | 4.8%, 19.3% |
| p99 first token, s, and p99 gap, ms | 2.9, 218 | 2.9, 235 |
| Good in herding, a stale directory, the calm after it, and the preemption | 99.7, 95.5, 93.4, 99.4% | 99.3, 99.0, 98.9, 98.8% |
| Streams that ended in an error | 128 | 0 |
| The longest pause of the 3,153 streams on the preempted rack, s | 0.95 | 1.32 |
| What the last 10% of the machines sent, MB/s | 61 | 19 |
| A scheduler's largest memory, MB | 850 | 488 |
| Usage behind in the scored time | 94 s at its start, and then it stood still | 21 s at the median, and **88 s** at most |
| The store | **Lost its majority** after 15 minutes | Kept it |
| Usage at the end | Never compared | **Exact,** for 24.3 million requests |

**The load is held.** Both runs were over 99% good, where 0.4.0 had been 91.2%. The second run's lower share is no measured cost of the fixes, since its hosts withheld three times as much.

**The first run showed four bugs:** [quotas that were too small](bugs/bug-racks-had-a-small-fleets-quotas.md), [an archive that filled the disks](bugs/bug-an-archive-filled-the-stores-disks.md),
[resumes that no trio could save](bugs/bug-a-resume-went-only-to-barred-trios.md) and [one watcher for a whole region](bugs/bug-one-watcher-served-74-followers.md). We also read 120 MB of its log through a store node in the fifth minute,
which may have added to the store's trouble then. In the second run the archives filled their disks up to the room that they now leave, dropped settled files, and went on.

**Usage missed its 60 s** at 15 of 120 readings, between the fifth and the ninth scored minute, and recovered by itself. We did not trace that. One store node's host withheld 17% of its time over the ten minutes, and two settlers read through that node.

**The settlers' kill** came 10 s after the scored time. After 100 s, three successors were 20 to 55 s behind, and the fourth 113 s. It was 138 s behind and still losing when the load ended, and within 13 s a minute later.
So the totals stay exact, but this run does not show that every successor catches up under full load.

## Where the time goes

The second run, in its scored time.

| | The run | The limit |
|---|--:|--:|
| Good | 99.03% | 99.7%, as on the median machine |
| First token, ms: typical, and the slowest 1% | 201; 2,923 | |
| Gap, ms: the same | 160; 235 | 250 is allowed |
| CPU ms a request: schedulers, pods, load generators, the machines' network, in all | 7.9; 3.0; 2.7; 5.4; 19.1 | 9.0 in all, [as counted before](where-the-time-goes.md) |
| CPU ms a request: the store, and gates and controllers with their settlers | 0.44; 0.20 | |
| Starting the nodes, s: half of the machines, 90%, the last | 34, 34, 34 | |
| Ending the last replies, s | 12, 15, 20 | 10 |
| Not good, by machine: half, 90%, the worst | 0.3%, 2.4%, 11.5% | |
| The first 90%: computing, kernel, disk, withheld, idle | 31, 21, 0, 5, 43% | |
| The last 10%: the same | 32, 22, 0, 19, 27% | |

The last tenth were again the machines whose hosts withheld most. What stands in the way now:

1. **Hosts that stall.** They also cause the 66 failovers a second, of which three in five were false alarms.
2. **A settler takes 41 to 66% of a core** at a quarter of this load, and there are four. So 50,000 requests/s are out of reach, and a successor on a slow machine has little to catch up with.
   Its profile is flat. The one large item, a scan of all contests at each mark, was 3% in the first run and 32% in a replay with punctual marks. A heap has replaced it.
3. **The schedulers that host recorders** are the busiest, at up to 0.86 of a core.

**Not tried:** a settler in several processes, or more partitions. Both need a new format, and more partitions would multiply the store's appends.
