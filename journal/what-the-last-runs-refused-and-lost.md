# What the large runs lost and refused

**The problem.** [At full size](where-the-time-goes.md#the-third-table), 88 requests counted as lost, 3,590 as errors, and 20% were refused beside idle lanes. [The racks](one-region-and-the-racks.md#480-racks-at-25000-requestss) refused half of all requests in bursts.
None of that had been traced.

## The lost requests: a client that probed itself to a standstill

The errors were about 70 a second for a minute, which is all the requests of one load generator. The lost ones had been sent before that minute. That machine's generators and supervisor computed for 1.0 core, where its neighbour's took 0.3, and its p99 first token was 105 s.
So the fault was in a client, and its rules are the shipped client's.

A request that leaves a scheduler probes the others in waves that double. A probe takes several turns of the event loop, so long turns make every search wider, which makes the turns longer. Once they are so long that probes time out, each of thousands of searches goes through all 540 schedulers, for ever.
An accepted stream then counted as lost, and a request that had never been answered as an error. **The machine's logs are missing, so that this happened there is inferred.** It is reproduced:

| Live: 70 requests/s, 540 URLs for three schedulers, and no store. One run each | Result |
|---|---|
| A scheduler, a third of the pods and the generator are stopped in turns for 30 s | No request was lost. **Wrong guess:** that starving the machine would be enough |
| All schedulers are silent for 3 or 6 s, and the generator has a half or a third of a core | It recovered, but one turn of its loop took 3 s |
| They are silent for 20 s | **It never recovered.** 45 s after they woke, 3,324 requests were open, and none had ended since |
| The same, but **a search that wakes 0.1 s late probes only one more scheduler,** and waits longer | Requests were good again within 5 s of the waking. The longest turn was 0.64 s |

In the last 2 s of its deadline a search still probes all at once, so the promise of an ending is unchanged. Sharing one search among all requests would be cheaper still, but searches differ in their geos and hints.

**That first fix made failover far slower for a busy client.** It went through the schedulers in order, so it had to pass every one of a silent region. Now a late search probes only the last scheduler of each wave, waits no longer than usual, and comes back for the rest.

| Live, one run each, on a busy machine with no steal time | `130ed6e0`'s waves | One in order, with waits | The last of each wave, with no waits (chosen) |
|---|--:|--:|--:|
| The shipped client's search past 90 silent listeners, s, with an idle loop | 0.4 | 0.4 | 0.5 |
| The same, with a task that blocks each turn of the loop for 60 ms | 2.2 | **41.8** | 1.9 |
| For 120 ms | 4.1 | **Over 70** | 3.7 |
| A generator on a third of a core has 540 URLs for six schedulers, which are silent for 20 s. With 400 to 700 requests open, it has caught up so many seconds after they wake | Not in 24 | 7 | 7 |
| With about 1,600 open | Not run | 7 | 7 |
| With about 3,000 open | Not run | 17 | 12 |
| With about 9,500 open | Not run | **Not in 45** | **Not in 41** |

The open requests were counted every 5 s. Waiting as long as the search was late, or four times that, gained nothing that these runs could show. The last row is still a standstill under each rule that was tried.

**The servers left no stream open.** We gave 4,225 requests deadlines of 3 to 25 s, killed two store nodes of three, and stopped two schedulers of three and half of the pods in turns for 40 s. In that one run, every accepted stream had its ending in time.
That was an error for 1,229, since many deadlines were too short: 844 had `deadline_exceeded`, and 385 `resume_timed_out`.

The drill's count was wrong too: it gave up 120 s after the load, before those requests' deadlines. It now cuts the deadlines to 70 s after the load, and a stream is lost if its own passes with no ending.

## The racks' bursts: one scheduler's word refused a tenant everywhere

The bursts began in all six regions at once, and lasted 10 to 15 s. Almost nothing was late during them, so the pods had room. The request lines show whole tenants, with up to two thirds of the load, refused at once, and others untouched.

Only [one rule](giving-way-to-resumes.md) does that: a resume that waits because its tenant has too many streams holds that tenant back at every scheduler. That needs streams to fill 70% of the lanes, and they filled 26%.
But a scheduler divides the whole fleet's usage by the lanes that it can see. One that has lost sight of other regions, or has just started, takes the fleet for full. We infer that one of the 360 did, since we have no metrics from the bursts.

Now such a report counts only at a scheduler that itself sees streams fill 60% of the lanes. The mistaken scheduler still refuses that tenant, and delays its resumes, until it sees the pods again. The fix is shown in a test, and not on the racks.

## The refusals at full size

These are shares of the requests that 179 sampled schedulers had been offered, at one scrape in the warm-up or just after it.

| Region | Requests/s for each scheduler | Refused for CPU | For want of room, or shed | Forwarded | Median pause before an offer abroad, s |
|---|--:|--:|--:|--:|--:|
| us-east | 55 | 9.9% | 14.4% | 5.3% | 1.11 |
| eu-west | 47 | 6.1% | 10.5% | 4.9% | 0.75 |
| us-west | 40 | 2.4% | 7.7% | 3.3% | 0.56 |
| asia-east | 35 | 0.7% | 2.7% | 6.5% | 0.01 |
| us-central | 33 | 0.4% | 1.5% | 2.4% | 0.07 |
| eu-north | 27 | 0.8% | 1.0% | 2.3% | 0 |

1. **The idle lanes were in other regions.** Every region has 1,440 servers, and us-east has half as much again as the mean load, so it must forward a third of its requests. It forwarded 5%, because [summaries had filled the links](gossip-at-full-size.md), and backpressure did what it is for.
2. **Two rising models** had 19% of the requests, and about half of the refusals.
3. **Schedulers were spread badly,** because `--schedulers` took only two digits. A scheduler took about 0.36 of a core, and 6.5 ms more for each request. The option now takes three digits.

**Wrong guess:** that planning each refused request many times was the cost. Making offers was 4.4% of the schedulers' samples there, and handling summaries and digests was about 15%. We changed nothing in the retries.

We did not trace two other misses of [one region](one-region-and-the-racks.md), whose logs are lost: 82% of its usual goodput at twice the load, and 16% good for 80 s after every node was killed.

## Each aim for trouble at peak, and for more from the same GPUs

Rows marked *now* were measured for this entry, live, in two runs each, on three cores of a full machine with no steal time. The others are the latest figures of the entries that they link to.

| Aim | Measured | Verdict, and the cause of a miss |
|---|---|---|
| Under the SDKs' retries, keep 80% at five times the capacity, and 50% at ten | *Now.* Capacity was 307 and 317 good a second, of 800 offered. From 5 s into each surge: 353 and 317 at five times, and 215 and 234 at ten | **Met, after the first 5 s.** In those, while retries are still allowed, ten times left 62 and 15. That capacity is low, since the best 5 s served 401. Against 401, the surges were four and eight times, and kept 79 to 88% and 54 to 58% |
| A p99 pause under 1.5 s after a freeze | [0.84 s after 0.5 s; 2.5 to 3.2 s after 8 s](leaving-in-a-crowd.md) | Met for a short freeze, and missed for a long one, as for a kill |
| The same after a kill | [2.1 to 2.4 s](holding-a-region-live.md#measured-again-with-no-change-aimed-at-them), with one survivor | **Missed.** A survivor takes over 450 streams a second |
| Under 3 s after a region's loss | *Now.* Of 198 and 229 resumed streams: 1.2 and 1.1 s at the median, and **5.1 and 6.1 s** at p99. For prompts under 20,000 tokens, 2.6 and 2.8 s | **Missed.** The KV cache is lost too, and those streams' own prefill takes 6.7 and 4.8 s at p99 |
| A p99 gap of at most 230 ms with a fifth of the nodes on half their CPU | [226 ms](trouble-at-peak.md#nodes-that-stutter) | Met in one run. Hosts that withheld 15% gave 257 ms |
| 95% good from 10 s after a surge | [100% after twice the load, 92 to 97% after five times, and 87 to 98% after ten](trouble-at-peak.md#letting-go-after-a-surge), simulated | Met for twice. After more, the surge's own streams still fill the fleet |
| 95% good within 45 s of a cold start, at load 0.85 | [After 40 to 45 s](trouble-at-peak.md#a-cold-start) on 36 live servers | Met there. **Missed on 1,440 at load 1,** where the contexts alone take 20 s to compute, and the rest is not traced |
| A pod joins without the store's majority | [It does](trouble-at-peak.md#a-new-pod-without-the-stores-majority) | Met |
| A scrape takes under 20 ms with 200 models | [14 ms](trouble-at-peak.md#scrapes) | Met |
| Limits follow the largest window | [They do](limits-on-a-body.md) | Met |
| Twelve models on 216 servers hold load 0.95 for all | [97.9 and 98.4% good](holding-a-region-live.md#measured-again-with-no-change-aimed-at-them), simulated | **Missed.** Models rise faster than servers change model, and each pool's last decode server is part empty |
| The same on 1,440 servers at 1.05, for 120 s | [99.2% for 70 s](twelve-models-at-the-limit.md#on-1440-servers), with a trial dealer | **Not measured as asked** |
| 40 models are held; of 200, the busy ones are 99% good | [99.4% on one seed; 99.3% together, and 94.7% for the worst](twelve-models-at-the-limit.md#each-aim-and-its-runs) | Met on one seed over ten minutes; met only together |
| Agents are 99% good as a region goes with notice | [99.99 and 99.84%](evacuating-a-region.md#the-result), simulated | Met |
| The worst minute of 24 hours is 95% good | [83 and 91%](twelve-models-at-the-limit.md#a-real-day-and-dollars), in the fluid model | **Missed** by default, when two reclaims overlap. `v=0.15` meets it, for 10% more dollars |
| $2,250 for a million good requests | [$2,629](keeping-the-whole-reserve.md), in the fluid model | **Missed.** The reserve that holds a surge costs the difference |
