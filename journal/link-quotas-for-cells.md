# Link quotas for thousands of pods

**Problem.** Each link set 384 KB/s aside for every pod that its region might have. So the built-in 20 Gb/s links refused `servers` from 13,824 pods.

**Cause.** Two thirds of that was not rate at all. A pacer let whole messages through, so its burst had to hold the largest, 128 KB, and a
frozen sender may write two bursts at once. A server that decodes 200 streams for another region needs only 64 KB/s.

| Option | Verdict |
|---|---|
| Pods send through their cell's schedulers | Not built. Tokens would take another hop, and stop when that scheduler does |
| Each cell has a quota, which its schedulers lend to pods | Not built. A pod must reach other regions exactly when its own schedulers are dead, and a restarted lender must wait out its loans |
| **A link needs a floor for each cell, whose pods share it equally and send in pieces** | Built. It needs no message, so no failure can break it |

Where every pod's full quota fits in half of the share, nothing changes, and that includes `servers` at 8,640. At 34,560 a pod has 87 KB/s, and the
narrowest link that loads is 8.3 Gb/s, where it was 51. The built-in links now take about 82,000 servers. These figures are computed.

The floor counts a cell as 288 possible pods, and ignores the real cells. So a split or a merge changes no quota, and the existing rules for changed
counts apply as they were. In the simulator, 300 pods that all flooded a link with their largest messages stayed within their part.

**What it costs.** An idle pod's quota cannot be used by a busy one. At 34,560 servers, a pod needs about 0.25 s to pass a 6,000-token prompt to a pod in another region,
and replies with logprobs from real engines could outrun the quota. If that matters, lending is the next step, above this floor.

**A mistake.** The pacer first counted all of a half-sent message against its queue, so it dropped whatever came behind a large one, tokens included.
