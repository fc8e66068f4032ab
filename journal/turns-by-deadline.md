# Turns by deadline

**The problem.** [Short deadlines waited behind a crowd of resumes](bugs/bug-short-deadlines-waited-behind-a-crowd-of-resumes.md), and were sent with 0.4 s left.

**They are now sent at once. That is not yet enough if the nearest scheduler is saturated.**

## The rules

- **Order.** The client's turns, the tenant's wait for CPU time and its thread for large bodies all go by deadline.
- **Rivals.** Order alone lets 64 long resumes hold a client's turns while the scheduler serves other clients' short ones. So a resume counts only those with at most about twice its time left.
- **Spreading.** A resume with 192 rivals at a scheduler looks for another for up to 0.6 s, and then takes the shortest line.

We did not raise the last turn from 0.4 s to 2 s, though that hid the fault in two runs. It would release the limit on resumes in flight just when a crowd is largest. The rules were not measured one by one.

## Figures

`laptop`, with 7,000 long streams and 500 with a deadline of 4 s offered to one region, and one of its two schedulers killed. Each row is one live run with four client processes, on a shared machine.
In all but the last row, the schedulers refused much of the load, so the crowd was smaller than was meant.

| Code | Cores | Resumes | Lost |
|---|--:|--:|--:|
| Before | 3 | 2,650 | 134 |
| Before | 3 | 789 | 53 |
| After | 3 | 739 | 0 |
| After | 3 | 824 | 78 |
| After | 3 | 750 | 0 |
| After | 7 | 1,824 | 1 |
| After | 7 | 1,513 | 0 |
| After, with the load ramped over 21 s | 7 | 3,336 | 45 |

In the simulator, 750 long prompts lost 44 requests before, and lose none now.

## What stands in the way

We guessed that a short deadline should stay at the nearest scheduler, since it passes the line there. In the last run that was wrong. Each lost request that we followed was sent within 0.8 s of the kill, with 1 to 2.4 s left, to the region's other
scheduler. That one had about 3,500 streams of its own, and left 297 resumes with no status line. The four schedulers abroad answered all but 4 of 2,970.

One cause was found by reading. If writing tokens takes more than a tenant's share of the CPU, that debt is never paid off, and no resume got a turn until its last call, whose 0.4 s is too short on a saturated scheduler. A resume with under 8 s left now passes that debt. It still pays for being read.
`tests/api/test_queued_resumes.py` shows that with no clock.

The last row was then run four more times, on eight cores that others also used, with crowds of 3,800 to 5,200 resumes. As it was, it lost 36 and 23 requests. The faster ramp lost 64, with 833 resumes, while the whole machine was 95% busy.

Some of those had every token, and asked a far scheduler for their ending with under 0.5 s left. It waited 0.5 s for the record, and so answered just after the deadline. It now answers with three quarters of that time to spare.

We also had a resume pass over a scheduler that had kept another waiting for 0.4 s, and for an eighth of the time that was left. With both changes, one run lost none and the next 266. In the second, the neighbour took only 68 resumes, and its own streams left it too late for any other scheduler to answer. That showed no gain, so the rule was left out. The first change has not been run live alone.

## The front and the shipped client

Each had one run on seven cores, which the cluster shared, with 500 more requests whose deadline was 4 s. We ran no control, and did not measure whether the clients were short of CPU.

| Through | Long streams accepted | Completed | Short ones accepted | Ended after their deadlines |
|---|--:|--:|--:|--:|
| Two fronts | 5,494 of 10,000 | 5,246. The rest got `resume_timed_out` within their 60 s | 40 | 12 |
| The shipped client, in four processes | 1,802 of 2,000 | 1,802 | 268 | 159 |

An earlier try through the fronts was stopped after 130 s, before it had a result.
