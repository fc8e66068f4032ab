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

## From `5f4403d7` to `29348322`

`make bench`, live on one quiet 32-core AMD machine, three times each and alternately, with 78,552 requests a run. Every
run was held, with a p99 TTFT of 3.7 s.

| CPU ms a request | `5f4403d7` | **`29348322`** |
|---|---|---|
| Schedulers | 6.24, 6.49, 6.53 | 5.11, 4.67, 4.76 |
| Pods | 1.42, 1.47, 1.47 | 1.58, 1.45, 1.47 |
| The store | 0.49, 0.50, 0.50 | 2.26, 2.06, 2.03 |
| Gates and controllers | 0.21, 0.21, 0.21 | 0.60, 0.55, 0.55 |
| Emulated links and cloud | 0.82, 0.90, 0.87 | 1.15, 1.07, 1.09 |
| All | 9.18, 9.55, 9.58 | 10.71, 9.80, 9.90 |

A scheduler takes a quarter less CPU, and **the whole cluster 3 to 17% more.** The store has five nodes where it had
three, and only the newer figure includes their side processes. Gates and controllers now also record and settle.
