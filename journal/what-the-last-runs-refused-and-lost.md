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

## The SDKs' retries, and a region's loss, live

Each has two runs, on three cores of a full machine with no steal time. [Another entry](what-the-round-reached.md) sets these and the other figures beside their aims.

**Under the SDKs' retries,** one scheduler's capacity was 307 and 317 good a second, of 800 offered. From 5 s into each surge, it served 353 and 317 at five times that, and 215 and 234 at ten.
In the first 5 s, while retries are still allowed, ten times left 62 and 15. That capacity is low, since the best 5 s served 401. Against 401, the surges were four and eight times, and kept 79 to 88% and 54 to 58%.

**After a region's loss,** 198 and 229 streams resumed. They paused for 1.2 and 1.1 s at the median, and **5.1 and 6.1 s** at p99. For prompts under 20,000 tokens, p99 was 2.6 and 2.8 s.
The KV cache is lost too, and those streams' own prefill takes 6.7 and 4.8 s at p99.
