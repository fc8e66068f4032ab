# A jam that outlasts its cause

**Problem.** Two [full-size runs](full-size-live.md#the-second-time-a-collapse-and-480-pods) saturated the network between regions and
never recovered. Gates guard cache, but nothing limited prompts except a link's share, and a link may carry far less than that.

Figures are simulated unless marked live, and are one run each on seed 11. **None of this was repeated at full size.**

## Reproducing it

`peak` on 24 pods at load 0.85, 50 s after 80 s, with all 30 links narrowed. A *surge* is about 80% more requests for 20 s.

| | Links | Then |
|---|---|---|
| Surge | 8 Mb/s, on which 99.0% were good without it | a surge |
| Dip | 12 Mb/s, on which the load is held | 2 Mb/s for 5 s |
| Narrow | wide | 4 Mb/s for good. A gate's probe that is caught by the fall takes half of that for a long while |
| Packets | 20 Mb/s, each message charged 2,500 bytes more, no probes, 72 schedulers, load 0.8 after 50 s. The load is held | a surge |

*Packets* is meant to be like the real failure, where most far streams had a connection to themselves and the cost was for each packet.
Here is that run before the cure. Traffic is what was sent, on all links together.

| | Before | 5–10 s into the surge | 5–10 s after its end | 25–30 s after |
|---|--:|--:|--:|--:|
| Good | 93%* | 54% | 75% | 84% |
| Offers for each request | 1.00 | 1.65 | 1.92 | 1.53 |
| Placed abroad | 25% | 9% | 6% | 9% |
| Failovers | 0 | 6 | 480 | 101 |
| Longest queue | 0.1 s | 2.7 s | 12.8 s, full | 12.8 s |
| New prompts, Mb/s | 52 | 348 | 182 | 121 |
| Prompts of recoveries | 0 | 0 | 10 | 2 |
| Token frames | 137 | 150 | 94 | 85 |
| Cancels | 0 | 10 | 51 | 60 |

\* The surge caught their later tokens. Without it, 99.7%.

**The mechanism.** Once a link's queue passes a second, every offer on it times out, and still has to be carried. The request is offered again.
Most of the bytes were *thrifty* offers, of requests that had given up on being good or were held back for fairness, and so had time for more
tries. A timeout blamed one pod, for one request. Nothing told the scheduler's other requests, and the far region, which was getting little work,
went on reporting that it had room. So three times the usual bytes of prompts placed a quarter as many requests.

**Our guess was half right.** We had blamed failovers, and far pods that looked dead. In an overload they come late and are small, as above.
They lead only when a link falls suddenly: in *narrow*, 11,863 streams failed over, and their prompts peaked at over 140 Mb/s. And a far region that looks
dead is a relief, since nothing is sent there.

## Options

Each cell is the share of requests that were good, over the whole 50 s. On wide links the surge leaves 87.0%.

| | Surge | Dip | Narrow | Packets |
|---|--:|--:|--:|--:|
| Nothing | 55.4% | 76.0% | 57.2% | 65.0% |
| A retry budget: one far offer for each request | 71.9% | 91.2% | 68.5% | 79.9% |
| A pause after each offer, by lateness and its size | 84.6% | 96.4% | 94.8% | |
| A pause *before* each offer, likewise | 85.0% | 96.8% | 98.1% | |
| The same, but only after two late answers | 83.2% | 95.3% | 97.9% | |
| **Chosen:** that, with less overhead for each offer, and cut to 0.5 s by an answer on time | 82.9% | 96.8% | 97.6% | 80.3% |

The budget does end the jam after a surge. But first offers alone can fill a link, so it fails on one that stays narrow, and it forbids an
accepted stream to recover abroad. Pausing after an offer shuts out small and large alike, so follow-ups lose their far cache: on 10 Mb/s links
hits fell from 55.7% to 50.8%, against 54.5% for the choice. A window of unanswered bytes was not built. At full size a scheduler has about one
offer in flight to each region, so even the smallest window would hold nothing back.

Waiting for a second late answer costs a point or two in a jam, and buys calm. At load 0.98 on wide links, with 5% of answers held up
0.2–0.4 s as by a lost packet, 99.57% were good with no pauses at all, 99.46% when one late answer counted, and 99.58% when it took two.

With the choice, every 5 s span from 10 s after the trouble's end was at least 99.5% good in *surge*, *dip* and *packets*. Without it the
last span of *surge* was 80%, and *dip* took 20 s to come back.

**What else was tried,** against 83.9%, 96.6% and 97.5% for the version of that hour. *Dip* moves by three points on any small change.

| | Surge | Dip | Narrow |
|---|--:|--:|--:|
| Twice the gain | 84.4% | 96.5% | 97.1% |
| A quarter of the gain, and a half-life of 1 s | 81.0% | 91.2% | 96.6% |
| A half-life of 0.6 s | 82.1% | 97.3% | 96.1% |
| Each answer on time takes a tenth off the pause | 80.9% | 93.4% | 95.0% |
| Triage leaves jammed regions out of its count of idle lanes | 82.9% | 96.6% | 97.3% |
| No more than 1 s of pause is remembered | 83.0% | 96.6% | 97.0% |
| That, and the pause rises once a round trip | 82.7% | 93.1% | 97.5% |

That version failed two of the new tests. After a sudden flood the pause stood at its limit and left the link idle for seconds, and it took over
10 s to fade. Hence the cut to 0.5 s. One of those tests also counted on a whole link, and we stopped its gates so that no probe would share it.
That hid a real shortfall, which [the fourth audit](audit-fourth.md#tests-that-had-been-changed) measured.

## Live

`laptop`, `light` at load 22, on a busy machine. Links are 12 Mb/s from the start, and 2 Mb/s from 20 s to 25 s, by `link` events. Scored from 35 s to 55 s.

    lanternfall bench --workload light --load 22 --warmup 35 --seconds 20 --events FILE [--policy no-back-off]

| | Good, seeds 0 and 1 | Held | Refused in the worst 5 s of the whole run |
|---|---|---|---|
| `no-back-off` | 79.5%, 92.5% | no, no | 44%, 55% |
| Ours | 100%, 100% | yes, yes | 1%, 4% |

Without the cure the jam began before the dip, at the cold start. Nothing was wrong or lost in any of them.

## What it costs

Nothing is sent for it, so with no jam a simulated run is the same to the last digit. We compared `peak` at its limit (24 pods, 99.02% good),
`herding`, both `preemption`s on `laptop`, and `preemption` on 480 pods. Live, on 12 pods and a machine with three times more to run than it had cores,
none of 3,180 readings of the pause was above 0.

**What remains.** Tokens are never held back. When links fell to 1 Mb/s for 20 s, too little for the running streams, 4,309 failed over, and only
28–36% of new requests were good for the 10 s that recovery took. In all, 82.6% were good against 78.2% before, and the load was back about 5 s later than before.
A prompt that a decode pod passes on to a far prefill pod is not timed. And the simulated link is one queue, whereas a real network loses
packets from each connection separately.
