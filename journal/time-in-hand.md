# Time in hand: why accepted requests missed a 40 s deadline

**Problem.** One scenario of [the seventh audit](audit-seventh.md) broke the rule that a short reply with 30 s to spare completes. It is `laptop` with four tiered servers
in each region (40 GB of KV cache, 60 GB of host memory, `prefill_b_ms = 1.0`), at over twice their capacity, with deadlines of 40 s:

    python -m tools.audit --seconds 80 --rate 35 --burst 0 --fault-every 8 --seed 73 --fleet slow.toml --sizer fixed

At 32 s every server that holds a stream is killed for 5 s. At 40 s a region is cut off, and at 48 s its schedulers freeze. Eleven to fifteen accepted requests ran out of time.

## What the traces showed

We rebuilt the audit's clients and faults in a scratch script on the simulator, and logged each grant and failover of each request that missed. We had blamed `flex` work, which was only part of it.

1. **Requests spent their time in a queue before anything failed.** `flex` work was due after 22 to 32 s of its 40. A prompt of 6,000 tokens has a TTFT SLO of 12.5 s here, and used it even when it
   was cached and needed 0.3 s. Deep queues also meant that more requests were open when the pods died.
2. **A recovery was awaited for as long as the planner predicted.** To keep recoveries off the decode pool, the planner assumes a prefill there is 25 times slower. That figure was also the timeout:
   we saw 2,596 s, where the pod had quoted 4 s. Such an attempt was never given up, even across a partition. This affected any deadline.
3. **Recoveries ran shortest first,** so one with 10 s left waited behind others with 35 s.

## The fix

The numbers match the causes.

1. A request may queue for 4% of the time that it has left, or until a minute before its deadline if that is longer. On top of that it has the part of its TTFT SLO that is for its uncached tokens.
   If no pod can promise that, it tries as late work, with the whole SLO, and then gets `429`. With the default deadline, or `flex-batch`'s 300 s, nothing changes.
2. A recovery is due within its TTFT SLO and 1.5 s. Beyond that, only the pod's own quote extends the wait.
3. Within a minute of their deadlines, recoveries go first, by when each must be decoding again. The others still go shortest first.

## Options (simulated, default shedding)

A run has about 700 to 950 completions. The runs are noisy, so differences of a few misses mean nothing. The first group used an earlier form of the script, in which every client resumed.

| Change | Runs | Misses a run |
|---|--:|--:|
| None | 2 | 24 |
| Only `flex` work starts sooner | 3 | 12 |
| That, and fix 2 | 3 | 4.3 |
| Only a bound on everyone's queueing, of a sixteenth | 4 | 3.8 |
| That, and fix 2 | 4 | 0.8 |
| **With the final script:** none | 18 | 15.5 |
| A sixteenth, fix 2, and three of the ideas below | 18 | 0.44 |
| The same with a forty-eighth | 18 | 0.06 |
| The same with a sixteenth, and fix 3 | 18 | 0 |

These were built and dropped, because taking each out made no difference that we could see:

- A server takes no new work while a recovery is in its queue, or for a second after declining one.
- Streams that await a prefill in a region that has gone silent fail over after a second.
- A recovery waits for a better plan, once the good ones have declined. This is the second time that it has not helped.
- Recoveries go in order of arrival; or are awaited for three times the pod's quote, and not 1.5.

Fix 2 made little difference here either, once the others were in. It stays because a stall of minutes is wrong under any deadline.

## Results

| | Before | After |
|---|--:|--:|
| The audit, live, on five cores: misses | 11 | 0, 0 and 0 |
| Its completions | 1,072 | 1,034, 1,059 and 941 |
| Simulated, on 42 seeds that nothing was tuned on: misses | 620, some in every run | 3, in three runs |
| Its completions | 29,244 | 29,110 |
| The first 14 of those, with ten servers always killed: misses | 292 | **16, in eight runs** |

**The audit's blow is now lighter.** It kills the servers that hold streams. That was eight to ten, and is now six or seven, presumably because fewer recoveries leave stray streams on prefill servers. The last row
takes that away, and shows that the fix is not enough for it. A tighter timeout for recoveries, and the first two dropped ideas, left 15 to 22 misses there.

**Some misses cannot be ruled out at admission.** A reply of 250 tokens takes 12.5 s. If it loses its pod at 32 s, runs again at 43 s, and loses its scheduler and its pod together at 48 s, it is made again from its
start, since the audit's clients send no text back. That ends after 62 s, which is too late for anything sent before 23 s. So the audit's rule is likely to be kept in this scenario, and is not guaranteed.

## What it costs (simulated)

Good requests on seed 21, at scale 0.025 with `--shed 0`, for 60 s after only 30 s from cold. So these loads are at or past the limit, and all but one are not held.

| Workload | Fleet, load | Offered | Before | After |
|---|---|--:|--:|--:|
| `peak` | `servers`, 0.87 | 31,977 | 30,536 | 30,478 |
| `peak` | `lanternfall`, 0.98 | 36,063 | 35,410 | 35,435 |
| `flex-batch` | `servers`, 0.85 | 26,307 | 26,145 | 26,163 |
| `flex-batch` | `lanternfall`, 0.88 | 27,261 | 27,235 | 27,235 |
| `outages` | `servers-tiered`, 0.83 | 30,462 | 27,896 | 28,073 |
| `outages` | `lanternfall`, 0.9 | 32,963 | 29,353 | 29,335 |
| `peak`, with every deadline 45 s | `servers`, 0.87 | 31,977 | 29,755 | 29,863 |
| `peak`, with every deadline 45 s | `lanternfall`, 0.98 | 36,063 | 34,604 | 34,560 |

The differences without faults or short deadlines are noise: an offer is a byte longer, which shifts a seeded run. In a shorter run of `peak` on `servers`, the old code with only that byte added gave exactly the new code's figures.
300 campaign seeds pass before and after.

The real cost is in the audit's own overload with no faults, where **8% fewer requests complete** (8,035 against 8,724, in eight runs). None of them now takes over 30 s, where 172 did.

## A second fault

The run of the old code also gave a final answer whose `transport` was `unknown`, though the resume that completed the reply carried it. The stream had waited for another's prefill, and the record
of its measured hit was cut off with its region. The reader now takes the transport from the resume. That is safe only because an event id now says `unknown` until the hit is measured; it used to carry the planner's guess.
