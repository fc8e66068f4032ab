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

The repeat, of `16f23a8b`, was 90.4% good, but its hosts withheld 16% of the time, so it says nothing by itself. [Machine by machine](holding-a-region-live.md), falling behind had about halved. Its usage was exact.

We then replaced two of the three worst machines, and ran `b291b0a6` on seed 7702, for ten minutes after 200 s. Hosts withheld 15%. No reply was wrong or lost.

| Phase | Seconds | Good | p99 first token, s | p99 gap, ms | Cores |
|---|--:|--:|--:|--:|--:|
| Scored, at 3,668 requests/s | 600 | 95.3% | 4.1 | 257 | 114 |
| Calm | 20 | 83.4% | 4.4 | 349 | 115 |
| A quarter of the decode servers preempted | 50 | 70.4% | 7.1 | 290 | 130 |
| A flood of cold prompts | 50 | 89.5% | 5.8 | 282 | 118 |
| Calm | 30 | 88.4% | 5.5 | 317 | 116 |
| A store node's restart | 30 | 80.1% | 5.3 | 332 | 125 |
| A cell's schedulers lost | 30 | 89.6% | 4.3 | 332 | 129 |
| Calm | 30 | 83.2% | 5.6 | 376 | 132 |
| Twice the load | 20 | 35.7% | 6.4 | 377 | 160 |
| Calm, whose streams met the next phase | 30 | 55.1% | 21.8 | 628 | 133 |
| Every node killed | 80 | 15.8% | 22.6 | 446 | 167 |
| A rolling restart, which **failed**: only three store nodes of five came back in time | 240 | 68.7% | 6.0 | 400 | 155 |
| Calm | 20 | 93.6% | 4.6 | 253 | 134 |

In the scored time, 21 of the 29 machines whose progress we kept were 96 to 98.6% good, and the worst four were 84 to 89%. So even without the stalling hosts the load would probably not have been held.

**Usage was at most 15 s behind until every node was killed, and then stood still for the remaining 340 s.** The store's machines wrote almost nothing for 135 s. We infer that the start waited for one whose host withheld over 60%, and that the roll then
took more nodes out. Smaller drills did not repeat it. **Our mistake:** we gave the machines back before the drill had checked usage and packed its logs, so neither exists.

## 480 racks at 25,000 requests/s

**The question, written before the machines were started.** This load was last held at 0.2.0, and takes about 500 cores, so no single machine can show it. It has the target's rate of facts and its links, but one cell in each region, and so few summaries.
Is it held, and does the store keep its majority when the links carry only facts and requests? We score two minutes, and then go through herding, a stale directory and a preemption in mid-transfer.

One drill of `c747dd1f`, seed 7703, with `--shed 0`: 360 schedulers on 120 machines of 7 cores, and 20 for the links and the store. Hosts withheld 7%, and up to half from the worst, none of which was replaced. No reply was wrong or lost, and every event had its effect.

| Phase | Seconds | Good | p99 first token, s | p99 gap, ms | Cores | Usage behind, s |
|---|--:|--:|--:|--:|--:|--:|
| Scored, at 25,424 requests/s | 120 | 91.2% | 4.7 | 246 | 529 | 69 |
| Herding | 40 | 97.2% | 4.2 | 262 | 536 | 96 |
| A stale directory | 30 | 81.2% | 3.8 | 276 | 554 | 103 |
| A preemption in mid-transfer | 40 | 83.6% | 3.5 | 226 | 492 | 130 |
| Calm | 10 | 76.8% | 3.3 | 217 | 505 | 135 |

**It was not held.** The two scored minutes were 84.9 and 97.6% good. Most of the misses were refusals, which came in bursts, with lanes 8% idle and prefix hits at 62%. We did not trace the bursts. All 3,153 streams that were watched on the preempted rack completed, with a pause of at most 1.05 s.

**The store kept its majority, and usage still fell behind,** by about half a second each second, and also after the load had ended. It was 175 s behind when we stopped, so it was never compared.

What stands in the way, by the store's logs, profiles and packets:

- **The store's links.** Round trips between its nodes took 2 to 17 s, and the quota between the first two was full, at 21.8 MB/s. The two settlers that we sampled spent under a third of their time settling, so they were not the limit.
- **Questions about members.** Four links that we looked at carried 2,000 to 4,100 `AskMembers` a second, and as many answers. These machines pay by the packet. By the code, a fleet counts as large only above 500 pods, so each of these 360 schedulers asks every other one every 2 to 4 s. `Scope.is_large` should count schedulers too, which we have not tried.
