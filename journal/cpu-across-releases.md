# CPU across releases

The current figures are in [the benchmarks](../docs/benchmarks.md#cpu-a-request). These are the earlier ones.

## What the fixes to 0.2.0 cost

`make bench` on one 32-core AMD machine, three times each and alternately, with 78,552 requests a run. Nothing was wrong, lost or over a limit. A few fixes are later than `f9a8b9f`.

| Commit | Scheduler CPU a request | Cores for the cluster | Scheduler RSS | TTFT p50 | Good |
|---|---|---|--:|---|---|
| `09c286b`, before them | 4.05, 3.91, 3.75 ms | 6.3, 6.0, 5.7 | 358 MB | 195, 195, 196 ms | 100.00% each |
| **`f9a8b9f`** | 7.00, 6.35, 7.34 ms | 9.0, 8.2, 9.7 | 442 MB | 198, 195, 219 ms | 100.00%, 100.00%, 98.86% |

**A scheduler takes about 1.8 times the CPU,** and a quarter more memory, so give a fleet that was sized by older figures nearly twice the schedulers. This was not profiled or tuned.
The last run of `f9a8b9f` was not held. During it the machine's CPUs waited 314 s for their host, against 1 to 22 s in the others.
