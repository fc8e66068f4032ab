# A metric of requests fell short of the clients' count

**Status:** no bug

**Found by:** the check of clients' records against the promises.

**How it showed.** `lanternfall_unfinished_total` was one short, once with no fault. An earlier run, whose records were not
kept, was 12 short.

**Cause.** We ran that seed again, and the counter had 135 for at least 136. Two of those were hang-ups with a deadline of 600
s, whose answers were not yet final. The check counted them, and the schedulers had not.

**Why it is no bug.** A resume may still complete such a request, and a counter cannot fall. To count it once, it must be
counted at its deadline, as [the manual](../../docs/observability.md) says.

It was later seen again, one short of 113 and four short of 351. Those runs' records were not kept. In 160 calm seeds of the campaign through the API, the counter was never short once
every deadline had passed. Before then it was short in 4 of 80, and the two that we traced were such hang-ups.

**Test.** `tests/api/test_counted_once.py`.
