# One region, and the racks

## One region of 1,440 servers

**The question, written before the machines were started.** [Both runs at full size](where-the-time-goes.md) mixed three things: a store with no majority, traffic between regions, and whatever
a region does by itself. One machine holds one cell, and so cannot show ten cells that share 60 schedulers. Does one region hold its load with a healthy store and no link? If it does not, why are
requests refused beside idle lanes, and what declares the failovers? We run for as short a time as gives warm caches, and keep every scheduler's metrics.

**The second question, written before its run on the same machines.** In the first run, the schedulers took two thirds of a core each while half of each machine was idle, and 19,186 streams moved between them.
Is a scheduler's one thread the limit? We repeat the run with 90 schedulers in place of 60.

Both runs were of `88526b63` on Python 3.14, seed 7701, with 12 models and default shedding. They had 30 serving machines of 8 cores, and five of 4 for the store. Each scored 90 s after 180, so a model's rise
and the load's bursts were steeper than in ten minutes. No slow machine was replaced. No reply was wrong or lost, and usage was exact and at most 13 s behind.

| At 3,630 requests/s | 60 schedulers | 90 schedulers |
|---|--:|--:|
| Good | 90.0% | 94.0% |
| Fell behind, refused, late first token | 5.6%, 2.5%, 1.9% | 3.2%, 1.8%, 1.1% |
| p99 gap, ms | 262 | 227 |
| Resumes, and failovers, with the warm-up | 19,186; 1,276 | 9,072; 1,179 |
| A scheduler's CPU a request, ms | 11.1 | 12.7 |
| Withheld by the hosts: the mean, and the worst | 7.3%, 45% | 4.3%, 21% |

**A region by itself is far better than the 53% of the full size, and still not held.** The second run's hosts withheld less, so it does not show how much of its gain is from the schedulers.

**The third question, written before the machines were started.** Most streams that fell behind were only about 20 ms late, so urgent tokens now leave sooner, and decoding prefers steady hosts.
Does that mend the 3.2%? We repeat the second run. If the machines are sound, we then score ten minutes on them, and go through every phase, which no run of one region has done since the drill was repaired.

## 480 racks at 25,000 requests/s

**The question, written before the machines were started.** This load was last held at 0.2.0, and takes about 500 cores, so no single machine can show it. It has the target's rate of facts and its links, but one cell in each region, and so few summaries.
Is it held, and does the store keep its majority when the links carry only facts and requests? We score two minutes, and then go through herding, a stale directory and a preemption in mid-transfer.
