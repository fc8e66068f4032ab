# A busy machine refused part of a load that it had held

**Status:** no bug

**Found by:** the benchmarks (one case is A28)

**How it showed.** Two of three runs refused 225 and 44 of 35,233 requests, where `4dbbd817` refused none. Earlier, one run on 24 racks was 81.5% good while its load generators lagged too.

**Cause.** One region of that fleet was run at the same 148 requests/s for each scheduler, on four virtual cores of a busy host. Refusals followed the machine's speed, in both releases.

| Code | Scheduler's CPU ms a request | Generator's p99 lag, ms | Refused, of 5,916 |
|---|--:|--:|--:|
| `4dbbd817` | 3.69 | 11 | 0 |
| `4dbbd817` | 4.39 | 28 | 25 |
| `dc10bba2` | 4.59 | 24 | 32 |
| `dc10bba2` | 4.90 | 26 | 236 |

They were `429`, and not errors of recording. In the milder runs all came from the core's admission, and in the worst most came before it. With the host withholding 40% of the CPU, later code refused 38%, nearly all before the core.

**Why it is no bug.** A scheduler that is short of CPU is meant to refuse. What is new is [the cost of recording before telling](../recording-before-telling.md#measured-live), about 15% more CPU for each request, so that limit comes sooner. The original runs were not repeated, so their cause is inferred.

**Test.** None.
