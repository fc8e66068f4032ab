# The target, for ten minutes

**The question, written before the machines were started.** [The last run at full size](where-the-time-goes.md#the-third-table) was 61% good for two minutes, and its store lost its majority.
Since then [summaries have flow control](less-gossip.md), [the store's routes queue fairly](the-stores-routes.md), [recorders wait for a slow store](records-under-overload.md), and [a client cannot probe itself to a standstill](what-the-last-runs-refused-and-lost.md).
Each was shown in simulation or on one machine. Only the full size has 60 cells, 540 clients of the store, and links that carry a third of a region's requests.

Is the target held for all for ten minutes, with usage at most 60 s behind and then exact? What happens when a quarter of a region's decode servers are preempted, when a region goes dark under a flood, and when the fleet restarts in turn?

We expect a miss, since [one region](one-region-and-the-racks.md) was 95% good by itself, on hosts that withhold CPU time. No smaller fleet can say how much of the other 34 points has come back, or whether the store now keeps its majority.
This time we start 24 spare machines, time all of them under load, and give up the worst 24 before any node starts. The best 20 carry the store and the links.

## The result

One [drill](../docs/drills.md) of `9a1e0a30` on Python 3.14, seed 7601, with default shedding and 150 s of warm-up. It had 540 schedulers on 180 machines of 8 cores, and 20 more for the links and the store.

**It was not held: 74.5% of 22,042 requests a second were good.** No reply was wrong or lost, and no node was over a limit. Three streams ended with `resume_timed_out`, at deadlines that the drill had cut to 70 s after the load.
**Usage fell behind, then [stood still](bugs/bug-usage-stood-still-at-full-size.md), and was never compared.**

| Phase | Seconds | Good | p99 first token, s | p99 gap, ms | Cores | Usage behind, at most, s |
|---|--:|--:|--:|--:|--:|--:|
| Warm-up, from half of the load | 150 | 87.2% | 6.7 | 279 | 690 | 72 |
| Scored | 600 | 74.5% | 6.3 | 330 | 874 | 313 |
| Calm | 20 | 72.0% | 6.5 | 341 | 869 | Unknown |
| A quarter of us-east's decode servers preempted | 60 | 66.2% | 7.0 | 337 | 890 | 418 |
| A flood, with eu-west dark: other tenants in other regions | 60 | 72.0% | 7.3 | 341 | 833 | 476 |
| Calm | 30 | 72.1% | 6.5 | 367 | 875 | 541 |
| A rolling restart, which **failed**: 9,004 nodes came back, but its two store nodes were not restarted in time, since others were behind | 240 | 55.4% | 6.9 | 405 | 1,002 | 779 |
| Calm | 30 | 72.4% | 6.9 | 335 | 928 | 812 |

In the scored time, 11.9% of requests were refused, 6.8% fell behind, 6.3% had a late first token and 0.5% stalled. Regions were from 62.7% good (us-east) to 86.7%, and minutes from 64.7 to 84.2%. Lanes were 14% idle.
The run before was 61.3% good, but on slower machines and for two minutes, so the 13 points are not a measured gain. Its 88 lost requests did not come back, and summaries are no longer among the links' large flows.

**Choosing machines gained little.** The 200 that we kept had 1.6% of their time withheld in the trial, and the 24 others 15%. Under the load the 200 lost 10%, and the worst tenth of those that served lost 24%. One link's machine went from under 2% to 55% within two minutes.
So a short trial does not predict which hosts will stall.

## What limits it

**The machines that emulate the links were saturated with packets.** All traffic between two regions passes through one machine, and these machines' network is a tunnel that one thread serves.
About 30 s into the ramp, they went from about 15% busy to about 45% within 20 s. Usage was unknown for the first time at 47 s. We infer that requests had begun to go abroad. These are 5 s of the scored time:

| On a link's machine | The five links of us-east | The other ten |
|---|--:|--:|
| The tunnel's thread, of one core | 91 to 99% | 70 to 96% |
| Packets received a second | 44,000 to 73,000 | 29,000 to 48,000 |
| Open sockets, two for each connection | 81,000 to 124,000 | 42,000 to 85,000 |
| Dials a second | 930 to 1,340 | 140 to 260 |
| Retransmissions a second | 2,800 to 10,200 | 7 to 630 |

On the link to eu-west, the median socket's round trip to its neighbouring machine was 32 ms, and a tenth of them took over 1.8 s. Dials then timed out after 5 s and were made again, which added packets.
The store's routes cross the same machines, so its round trips took seconds, its streams lost their quorum again and again, and the controllers had to elect a leader eight times in the scored time. The three models that did worst were 55 to 67% good.

**The product makes those packets.** Of what the links' machines sent, 57% were bare acknowledgements and 23% were token frames of about 100 bytes. Only 8% of requests were served abroad, but the links carried about 140,000 frames a second, which is 80 for each such request.
A pod sends one frame for all the streams of one scheduler. At home, most requests come from the nine schedulers of its cell, so a frame can have several streams. From abroad any of about 450 may come, so we infer that nearly every stream has its own frames, and its own connection in each direction.
A sampled scheduler had 1,800 to 2,200 connections.

**That is not all that is missing.** [One region alone](one-region-and-the-racks.md), with no link, was 95% good on such hosts. And on one machine, [the settlers were about 40 to 70 s behind](records-under-overload.md) with 540 schedulers.
We made no second run without the emulators, so we do not know how much of the loss is theirs.

**Wrong guess:** that the acknowledgements were TCP's keep-alive probes, on 124,000 sockets. The kernel had sent 560 probes in six minutes.

## What we would try next

None of these was built, since only a run of this size could judge it.

- **Send a forwarded request through a scheduler of the far region,** or give each cell a few partner cells abroad. Frames and connections would then grow with pairs of cells, and not with streams.
- **Spread each emulated link over several machines.** A real link has no single thread of 70,000 packets a second, so the drill is harsher than the world here.
- **Wait longer between dials that time out.** The longest wait is now 0.5 s.
