# A metric of requests fell short of the clients' count

**Status:** no bug

**Found by:** the check of clients' records against the promises.

**How it showed.** `lanternfall_unfinished_total` was one short, once with no fault. An earlier run, whose records were not
kept, was 12 short.

**Cause.** We ran that seed again, and the counter had 135 for at least 136. Two of those were hang-ups with a deadline of 600
s, whose answers were not yet final. The check counted them, and the schedulers had not.

**Why it is no bug.** A resume may still complete such a request, and a counter cannot fall. To count it once, it must be
counted at its deadline, as [the manual](../../docs/observability.md) says.

**Test.** `tests/api/test_counted_once.py`.
