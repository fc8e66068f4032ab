# Counting a resumed reply once

**The problem.** Two connections can complete one reply, and the metrics and the dashboard should count it once. Bills do not depend on this, since they come from verdicts.
A scheduler used to read the record log after each resumed completion. A page has about a thousand requests, and resumes go to any scheduler, so every scheduler came to read
every page. [In a live region](one-region-live.md) the store sent 61 GB for a log of 0.34 GB, and stopped taking writes.

| Option | Result |
|---|---|
| Share and keep the pages that were read | The busiest readers still fetched the whole log |
| Ask the scheduler that accepted the request, and read the log if it is silent or has restarted | The region no longer collapsed. But killing 8 schedulers of 80 took the store from 2.6 to 6.2 cores, and killing all kept it at 14 cores for five minutes |
| The same, and withdraw a claim that the log shows to be a repeat | The two rules choose different winners, so a run with partitions had counted 1,529 of 1,531 replies. Withdrawing mended only one order of events |
| **Only ask that scheduler, for up to three minutes, and then count** | No read of the log, and one rule |

**Our wrong guess** was that a dead scheduler's streams share so few pages that reading them is cheap. Each of the other schedulers reads them all.

**What it costs.** A reply that completed, and whose end is fetched again, is counted twice if its scheduler has restarted, stays out of reach for three minutes, or has completed
30,000 more. A restart also resets the counter that had the first completion. The resumes of a scheduler that is gone for good are counted three minutes late.
