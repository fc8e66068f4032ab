# Holding load on stalling hosts

**Problem.** On 74 borrowed machines, whose hosts withheld 17% of the CPU time, 2,592 live servers were 70% good at a load that the simulator holds. 14% of requests fell behind after a timely first token, 9% were refused and 6% began late.

**The model.** In the simulator, each node stalls on its own for 17% of the time. A stall's length is log-normal, with a median of 40 ms and a cap of 600. That shape is a guess, since the machines told us only their totals.
It gave the same kinds of miss. Unless a row says otherwise, a figure is one simulated run of `peak` on 96 servers of `servers-tiered`, with default shedding, for 25 s after 20 or 25 s. So caches are still cold, and runs differ by a point or two.

## What the stalls did

| Question | Finding |
|---|---|
| Is all slack spent? | **Yes, and this is most of it.** A prefill may end just before its SLO, and steps take 99% of the TPOT, so a stream gains half a millisecond a token. Streams that fell behind had begun with 270 ms in hand, and were 100 ms late at worst (medians) |
| Does a late timer lose the GPU's time? | A mixed prefill slowed decode steps until the agent's timer ran, which no real engine would do. We corrected that, and saw no gain. A lane also idles until its late agent submits the next batch. It would on a real engine too, so that stays |
| Is a stall taken for a slow engine? | No. Nine tenths of the busy pods' slowdowns were under 1.005 |
| Do reactions add work? | Schedulers ejected pods as fast as their budget allowed, since some pod is always unlucky. A scheduler also took one stall for saturation, and cut its retries. False alarms were few, and we did not measure forwarding abroad |
| Why refuse beside idle lanes? | Throttled requests may fill a decode server to 88%, and the pool grows only near 98%. Once most requests were throttled, the pool stopped growing, and 36% were refused while 26% of lanes idled |
| Do the faster frames help? | They shorten the p99 gap from 446 to 395 ms, and leave goodput as it is (87.8% without and 87.2% with). The simulator charges nothing for their packets, so whether they feed real stalls is not known |

## Options

These had fixed settings, at load 0.8 on seed 1, with no ejections and patient clients. Without stalls that run was 97.6% good.

| Option | Good | Fell behind | Refused |
|---|--:|--:|--:|
| As it was | 72.9% | 20.9% | 4.2% |
| Eight times the early frames, for streams with 300 ms to spare | 77.4% | 17.1% | 3.5% |
| Shorter prefill batches near a due time | 77.1% | 18.5% | 2.7% |
| First tokens due 120 ms sooner | 84.7% | 10.1% | 4.6% |
| Steps at 90% of the TPOT | 84.5% | 8.7% | 4.8% |
| **The last two,** with all retries kept | 90.6% | 4.0% | 4.3% |
| The same, with steps at 80% | 91.9% | 2.7% | 4.6% |

A calm fleet must not pay for that. So each node tracks about the 98th percentile of its timers' lateness, and ignores it below 25 ms. A decode pod plans a first token sooner by three of its own stalls, or a quarter of the request's time at most.
It shortens its steps by up to 15%, for its own and its schedulers' stalls. A pod is ejected only if it is late by three of the median pod's worst stalls more than before. A throttled request that was declined may go to a server on standby while prefill servers idle.

These lost:

- **A further margin at the scheduler** gained a point when only schedulers stalled, and nothing when all nodes did.
- **Giving a retry the margin back** turned refusals into late streams.
- **A slower estimate, of the 97th percentile,** was a point worse where stalls came in bursts or were mild, on three seeds.
- **Sending throttled requests to standby before any decline** cost about a point on three stalling regions, on three seeds. It was the better cure, though. Alone, it cut two runs' refusals from 15 and 36% to 3 and 13%,
  where the rule that we kept leaves 10 and 34%. We did not see that state again once steps were quicker and ejections had stopped.
- **Loosening the pool four times as fast** also ended the refusals beside idle lanes, but would change every fleet at moderate load.

## The result

Both sides have the clients that bear longer silences. Only the first two rows use seeds on which nothing was tuned.

| Good | Before | After |
|---|---|---|
| Load 0.75, seeds 21 to 23 | 78.9, 74.4, 79.9% | 93.2, 91.3, 93.8% |
| The same without stalls. That run had the earlier rule for standby | 99.2, 99.6, 99.6% | The same |
| `target` at 0.7, on three regions of 36 servers with two models | 86.0% (seed 7) | 91.5, 95.2, 94.2% (seeds 7 to 9, for 22 s) |
| Live, 36 servers at load 0.75, with every pod and scheduler stopped by signals in the same way. One run each, with the slower estimate | 78.4% | 91.7% |

The live runs were 99.9 and 99.8% good before the stalls began, and the host also withheld up to a tenth of their cores.

## One hiccup hid a bad pod

After all 12 pods had stalled twice for 0.38 s, a pod that then stood still for 75 or 90% of the time was ejected only after 18 or 19 s, where it takes 1 or 2 s in a calm region. The median pod's worst stall was remembered for 20 s, and three
such stalls outweigh the whole window. A pod's stalls now count only until it has sent 25 reports on time, so the ejection comes after 5 s. Four runs of 96 stalling servers gave the same figures as before, with no ejection.
A resting pod reports once a second, so a region that mostly rests still remembers for 20 s.

The allowance for stalls fades only while a pod reports often. One that came to rest with 0.14 s still had it five minutes later, and keeps it for its first minute of new work at most. We did not measure what that costs.

## What stands in the way

**The load is still not held.** Quicker steps raise decode's share of the lanes from 19 to 22 or 23%, and idle lanes go from 2 to 5% to 6 or 7%. A fleet that was full when calm must therefore refuse: at load 1.0, 13 to 14% in two runs, where it refused 5% when calm.
Queueing the next batch in the engine might win the idle time back, but nothing could then overtake that batch, and we did not build it. The p99 gap stays near 390 ms, since no slack hides a stall from a client that is waiting for its next token.
A real engine was not tested under stalls.
