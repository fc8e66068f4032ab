# Whose silence the client times

**The problem.** The client left any connection that was silent for 0.5 s. On a full link that made hundreds of needless resumes.
Calls with no heartbeats had the opposite fault, and never left a frozen scheduler.

| Option | Outcome |
|---|---|
| Leave, and wait longer on the next connection | The first fix. 120 streams over 1 Mb/s took about 600 resumes |
| Stay while other streams of the same URL flow | Tried then. Behind nginx, streams stayed at a frozen scheduler and raised |
| Leave only when another scheduler answers a probe first | Not built for streams. On a full link that is a coin toss, and one URL has no other |
| Stay while the same scheduler is heard on any connection | Chosen. Each `200` names its scheduler's process, so it works behind a proxy |

Before its `200`, a try's scheduler is not known. At first it stayed whenever its URL was heard and no proxy had shown. A TCP balancer
does not show, so a model that tested this saw 9 of 40 calls miss their deadline at a frozen scheduler, against 2. Now it stays only
if a late event or a slow upload has shown that the link is full, or if its own large upload cannot be watched.

A try with no limit of its own leaves once its scheduler has missed a probe that another has answered. The longer it has run, the
longer a pause it bears, since it would start again. The HTTP library closes a connection at a timeout, so `client/wire.py` splits
each read into shorter waits below it.

**Figures.** 120 streams over 1 Mb/s, with no proxy, all completed with 192 and 288 tries, in two runs, and with about 150
under the first rule for unanswered tries. They took 21 s, and the stock SDK 8 s, mostly since streams with event ids had about twice the bytes. A full link behind a proxy was tested only in virtual time.
