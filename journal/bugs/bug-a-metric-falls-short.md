# A metric of requests fell short of the clients' count

**Status:** not reproduced

**Found by:** the check of clients' records against the promises.

**How it showed.** One counter was once 12 short, in a run with faults whose records were not kept.

**What was checked.** The counters were rewritten since, and the check held in all 68 comparisons of its latest runs. A
request is counted only when it can no longer change: a resumable hang-up at its deadline, and a resumed completion once its
first scheduler has answered, or after three minutes. A scrape before then is short, and a later one is not. We also compared
three counters with the final answers in 7 runs of the campaign that had no restart. Six agreed. The other was 4 unfinished
requests short. Exactly 4 were waiting for their deadlines, since the campaign skips the clocks past deadlines without running
timers.

**Test.** `tests/api/test_counted_once.py`.
