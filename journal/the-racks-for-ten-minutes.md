# The racks for ten minutes

**The question, written before the machines were started.** [The last run of 480 racks](one-region-and-the-racks.md#480-racks-at-25000-requestss) was 91.2% good for two minutes. Its usage fell behind by half a second
each second, and was never compared. Since then far streams have moved to trunks, settling has been redesigned, and schedulers ask about members less often. None of that has run at this size.
One machine cannot say whether the store keeps up, since playing the schedulers takes 18 of its cores, and the load itself takes about 500.

Do 480 racks hold 25,000 requests/s for ten minutes, and then through herding, a stale directory and a preemption in mid-transfer? Does the store keep its majority? Is usage at most 60 s behind, and then exact?
If refusals come in bursts again, what causes them?

We start a few more machines than the 140 that the drill needs, and leave out those whose hosts withhold most before the load. None is left out of a score.

**The second question, written during the second run.** Usage keeps up. Does a successor catch up at this load, and are the totals then exact? Once the scored time is over, we kill all four settlers.
