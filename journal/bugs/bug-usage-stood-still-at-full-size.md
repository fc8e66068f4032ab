# Usage stood still at full size

**Status:** open

**Found by:** [the drill of 8,640 servers](../the-target-for-ten-minutes.md), at 9a1e0a30. Times are seconds of its load, which
ended at 1,190.

**How it showed.** `counted_through` stayed at 374 from 845 until the drill gave up at 1,416. Recorders logged
`maximum bytes exceeded` from 1,054 to the end. It looked like a deadlock of the full log.

**What the logs show.**

- The stall came 200 s before the first refusal. The two controllers, which own partitions 2 and 3, never logged a refusal.
- The settlers had been too slow from the first minute, when the links filled. The table has the newest mark that each
  controller's settler had read. Partitions 0 and 1 were not scraped, and a stand-in was ahead on 2.

  | At | 150 | 350 | 550 | 745 | 880 |
  |---|---|---|---|---|---|
  | Partition 2 | 70 | 236 | 320 | 328 | 332 |
  | Partition 3 | 117 | 283 | 374 | 449 | 632 |

- In each of those scrapes, some trio's marks had got no further than 44.3. No log names the trio.
- Marks did not advance evenly along the log. Two settlers, scraped 195 s apart, had the same newest mark of 327.771. Partition
  3's was 374.4 at 550, the second at which the export later stood.
- The rolling restart ended every settler from 924 on. Stand-ins began 35 times, 17 of them for partition 2. Between 1,388 and
  1,417 they began for all four partitions, so each had seen no new checkpoint for 45 s.
- The store was not quiet after the load. Four of its machines used about 3 to 5 cores each, recorders were still shipping, and
  one node took up to 10 s for a read. The archivers still purged: partition 2 lost another 200,000 entries between 865 and 1,323.
- No archiver ran out of room. The fullest disk had 1.3 GB left, and was filling. An archive may take a quarter of its
  disk's size, which here was 63 GB, though only 25 GB were free.

**Cause, as inferred.** `counted_through` is the newest mark that the slowest partition has saved, and that was probably
partition 2. Its settler had reached a long stretch of backlog with no newer mark. While one trio's marks stand still, any page with a
cancelled or resumed request stays open, and that is nearly every page. Each successor has to load those pages again.
Once the live log has been purged, which had happened by 459, each load asks an archiver, and asks all five if that one is slow.
Every stand-in repeats all of this work. The archivers answer on the threads with which they copy, so those reads may
also be why the log filled.

No log says where a settler spends its time, so none of this is proven. An idle archive answered for a page of 280 entries in six
files with 9 ms of CPU, which alone does not explain ten minutes.

**Would it have recovered?** That is not known. We found nothing that was stuck for good, but the disks might have filled first,
and that does lead to a deadlock.

**The deadlock.** A full log alone is harmless. Archivers purge whatever two of them have, whether or not it is settled, and a
settler reads and saves though its appends are refused. But a full archive drops only what is released. A page is released only
once its verdicts or its carried facts are in the log, and those share the log's limit with new facts. So when four of five disks
and the live log are all full, nothing moves until an operator makes room. Totals then catch up exactly.

**Fix.** None. Recorders would have to stop short of the log's limit, and leave the rest to settlers. NATS has one limit for a
stream, so each recorder would have to watch its size. That was too large a change for the end of a release, and would not have
helped this run.

**Test.** `tests/records/test_full_log.py`, on one NATS server with no archiver. The test of the deadlock is expected to fail. The
stall itself was not reproduced. The nearest test is the one that is expected to fail in `tests/records/test_backlog.py`.

**Was anything lost?** No log says so: there is no lost range, failed settler or contradicted verdict, and the clients lost no
request. But usage was never compared with what they got, so the run does not show that it was exact.

**The store node that seemed not to return.** `store-0` was in the busiest region. Its round trips to its peers took 10 s at 70, and up to 46 s
later, it lost the lead of its only partition at 226, and it then kept failing to catch up. So it had little to do.
The drill restarts a store node only while all others are healthy. It began on `store-0` at 1,263, after its deadline of 1,190, which is why
that phase failed. The node was admitted again at 1,373. The routes that then opened and closed every second led to `store-3`, which
was stopped at 1,377 and was still starting at the end.

The archives of `store-0` and `store-2` lacked messages from 459 and 541, and never became whole. The drill went on regardless,
since it asks `/health`, as `roll` does, and only `/healthz` says that. A restart keeps the node's disk.
