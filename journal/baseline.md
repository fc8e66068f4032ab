# The baseline

Commit **`7c00cd5`** is the first that does the whole main job, and has `make bench`. Later versions are timed against it with
that command, so its workload and scoring do not change.

`make bench` is `peak` at 0.7 load on 24 pods, live, for 90 s after 30 s. These are three runs of each commit, taken in
turn on an otherwise idle 32-core machine. All six were held, with nothing wrong, lost or over a limit.

| | `7c00cd5` | `bf78c27` |
|---|---|---|
| Good, of about 78,500 | 99.99%, 99.99%, 100.00% | 100.00% in all three |
| First token, p50 | 236, 230, 230 ms | 198, 199, 199 ms |
| First token, p99 | 3,770, 3,750, 3,746 ms | 3,707, 3,676, 3,699 ms |
| Dollars a million good | 2,769 | 2,772 |
| Scheduler CPU a request | 3.73, 3.75, 3.42 ms | 3.71, 3.81, 3.73 ms |

So the later commit is quicker to a first token and no cheaper in CPU; tracing, logs and metrics were added in between.
A fixed fleet at a fixed load costs the same whatever the policy, so dollars move only with goodput.

**Goodput** is not something that this run can show. Simulated on the same 24 pods, seed 1, the policy as it stood minutes before the baseline held load 0.92
(1,149 requests a second), and minutes after it failed 0.96; the commit itself was not searched. `bf78c27`'s predecessors held 0.97 (1,209) and failed 1.0.

The arrivals depend on how many processes generate them, and that default had changed between the two commits, so they
were offered 78,552 and 78,458 requests. `make bench` now fixes it at three, as the baseline had.
