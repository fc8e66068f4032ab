# The rack target at a tenth of its size

**The question.** Does this release still hold 2,500 requests a second on 48 racks, as `5f4403d7` did in proportion?

**Why it needs several machines.** On one machine of 32 cores, with 30 schedulers, neither release held it, and the load generators were 0.7 to 1.5 s behind. In three alternating runs
`5f4403d7` was 31, 42 and 40% good, and `0e7f62d2` was 61, 58 and 60% good. That shows only how each behaves when CPU runs out. Eight machines of 8 cores have twice the CPU.

In those runs the store took 1.7 ms a request, against 0.5. Each page's verdicts were appended twice a second, and five nodes sync every append. So a settler
with many pages now pauses for up to 2 s, and a busy fleet's answers become final about a second later.
On `make bench`, which has only 12 schedulers, that showed no clear gain: the store took 2.0 to 2.3 ms a request, against 2.0 to 2.2 at `fe3cbcba`, whose pacers
were cheaper by about 0.2. We did not time the change by itself.

**The answer is nearly, for both.** [The benchmarks](../docs/benchmarks.md#racks) have the figures. Each release ran once, at the same time, on machines of its own, and each
had one region under 95%. This release refused 861 requests where the earlier one refused 49, and had fewer late: 1,223 against 1,536.

## The runs in brief

`lanternfall-tiered` served `peak` live, at `--load 0.992 --ramp` with default shedding. The warm-ups were short, so caches were still
filling. **Neither release held either load by every rule.** No reply was wrong or lost.

| Racks and schedulers | Requests/s | Machines | Warm-up and scored time | Good on `5f4403d7` | **On `5c7880cf`** |
|---|--:|---|---|---|---|
| 48 and 32 | 2,457 | Nine for each release, with 70 cores | 150 and 60 s, seed 4103 | 98.9% | 98.6% |
| 24 and 18 | 1,281 | One of 32 cores, alternately | 100 and 40 s, seed 4102 | 99.3, 99.4, 99.4% | 99.2, 99.4, **81.5%** |

In the worst run the load generators lagged too, by 34 ms at p99 against 5, so the machine had probably slowed. We did not trace it.
