# The records under overload

**The problem.** After [the last changes](records-at-full-load.md), the whole path still missed badly. On 32 cores, 50,000 requests/s left usage 134 s
behind, with 205,320 of 6.9 million billed, and the players took 24 cores. Nobody knew how much of that was the machine. Then the full-size fleet collapsed, and sent
45 KB of facts for each request, where a request has 2.3.

**The goal is still missed.** The records carry at most about 35,000 requests/s on that machine, and not 50,000. Every figure here is one run of `studies.settling_afar`
on 32 virtual cores of a shared host, unless it says otherwise. The changes were timed in groups, and not apart.

## Where the time goes

Cores, at 50,000 requests/s from 144 schedulers. The first column is from before the slots and the bound on retries, when the players could offer only 40,000.

| Stage | At first | Now | Now, in µs a request | What it must do, by arithmetic on warm figures |
|---|--:|--:|--:|---|
| Writers, with the making of their facts | 5.2 | 5.8 | 116 | About 35: to make and pack 4.7 facts |
| Recorders | 11.5 | 8.3 | 166 | About 40: four copies, and one compression |
| NATS, five nodes | 3.5 | 3.3 | 66 | Not worked out |
| Archivers and keepers | 2.6 | 2.3 to 3.3 | 56 | About 25: each of five checks every entry |
| Pacers and emulated links | 1.8 | 1.8 | 36 | |
| Settlers | 3.1 | 3.4, and each is full | About 110 for each that they settle | 10 to inflate and decode |

So the players were not the cost. Their time was the product's writers and recorders, multiplying their own work.
A request takes about 900 bytes on each store node, in the live log and again in the archive.

## Late batches made more late batches

A batch that had no answer after 0.25 s went to a trio of every region and to the store, which is five times the work. At 22,000 requests/s, one hiccup took recorders
from 9 cores to 16, and they never came back.

- **A batch waits up to 1.5 s while its holders keep answering earlier ones,** or while its own timer runs late. A dead holder answers nothing, so failing over is as quick as it was.
- **Only 32 late batches may try everyone, and then one every 2 s.** The others go to the far recorder that answered last. At first their endings were released after 0.75 s regardless. That broke a promise:
  after four short partitions, the loss of the nearest region released two batches with no far copy, though a third region and the store were well. Such a batch now waits until it has its copy, or one that
  tried everyone has found nobody. So on links that are only slow, an ending waits for their round trip.
- **A probe goes to 16 silent recorders at most,** where it went to all 72.

## Slots

Each batch with an end bred another, since a receipt leaves at once. A busy scheduler now sends once in each 50 ms of the fleet's time, and tells its endings just before, so their
receipts go along. A trio's schedulers send together, and share a sync. At 22,000 requests/s recorders took 6.2 cores for 9.2, though they had also stopped hosting writers, so the
study does not show a gain in total: 12.1 cores for 13.2. A real scheduler's gain was not measured.

Slots of 50 ms for all made a lone client wait twice as long, and a test caught that. A quiet scheduler keeps 25 ms. We did not let receipts linger, since a crash would then leave bills in doubt.

## Recorders of their own

A child process would leave its node to carry every message. A new role could not be read by the release before, and would need manifests and quotas of its own. A gate has all of
those, so each three gates after a region's first two are a trio, and neither own links, settle nor hear heartbeats. The built-in large fleets have them. A fleet file must ask, since its
operator starts the nodes. The cost is that gates and controllers share their quota among more senders. A fleet of one region has no gates, and keeps its recorders in its schedulers.

## The store

- **Archivers read their own replica's files.** NATS gave four reads in five to a replica across a link, 1 MiB at a time. By arithmetic that is 5 MB/s, so at the target the live log would have filled in 20 minutes.
- **Busy settlers ask the archiver beside them,** and get 4 MiB as one message. With the next two changes, billing at 22,000 rose from about 16,000 a second to 19,000 while the load was still growing, and the lag after 90 s fell from 31 s to 19.
- **A completion is not shipped beside its receipt,** which is a fifth of the facts.
- **An entry is decoded once.**
- **NATS's checksum runs on AVX2,** at 5.4 GB/s for 0.34. It was a quarter of an archiver.
- **Appends go in bursts, by partition.** With the archivers' change, NATS took 1.7 cores for 2.5 at about 6,500 requests/s, on busy cores and with more schedulers.
- **The partitions' leaders are kept on different nodes,** since a link's quota is for two.

Denying direct reads between servers would have made every read local in one line. But a node that rejoins samples its peers' replicas by those reads.

## Results

| Run | Result |
|---|---|
| 22,000/s from 240 schedulers, 90 s | 19 s behind |
| 35,000/s, 105 s | 22 s behind and slowly growing, with settlers at up to 0.85 of a core |
| 50,000/s, 75 s | 44 s behind, and growing |
| 25,000/s for 240 s, with the store frozen for 60 s | Recorders had drained 60 s after the thaw. Usage was within 60 s after 135 s, which is after the load, and then exact. A recorder took 320 MB, and a settler 1.3 GB |
| 25,000/s for 270 s, frozen for 100 s, with a live log of 6 GiB | The live log filled and refused appends for a while. 62 s behind 215 s after the thaw. Settlers did not yet read the archive in bulk |
| 22,000/s from 240 schedulers, on engines that do not repeat, with settlers killed | **The store stayed jammed.** See below |

No run lasted ten minutes. Five store nodes would need more disk than the machine has.

## What stands in the way

**A settler is one Python thread.** It takes 61 µs a request alone on that machine, and about 110 when the other cores are busy. 50,000 requests/s allows 80. Its profile is flat: decoding is 14%,
filing 25%, deciding 18%, inflating 8% and claims 6%. We estimate that a scanner in C would save an eighth, and did not write it. Huge pages with glibc's allocator made it slower, at 98 µs for 69.
What would do is two settlers for each partition, divided by a bit of the call key. That changes checkpoints and totals, and so needs an explicit step.

**The store can stay jammed, and we have not traced it.** In the last run the host withheld a quarter of the CPU for two minutes, and the settlers were killed meanwhile. Appends and reads then timed out for
four minutes, long after the CPU was back, and recorders still held 1.9 GB each two minutes after the load. Every scheduler and recorder reads every mark. When that failed, each tried again three
times a second, and after a minute fetched the settler's whole checkpoint each time. Both are now bounded, but the run has not been repeated. Shipments that time out and are sent again are the other suspect.

## A jam in virtual time

Shipments alone can keep a store jammed. The model is a store with one queue, which also does the appends whose callers have given up after 2 s. Nine recorders ship to it, and it stalls once for 10 s.
One small shipment gets through, its recorder goes straight back to four of 3 MiB, those time out, and each is sent again whole. Each figure is one run.

| After a failure, a shipment | Room for 1.25 times the load | 1.5 times | 2 times |
|---|---|---|---|
| Is full again after one success, as it was | Not run | Jammed after 120 s, and growing | The same |
| Doubles after each quick success | Not run | Jammed after 120 s | Not run |
| **Grows by one entry after each that took under 1 s** | Drained in 100 s | 110 s | 30 s |
| Also halves after each slower one | 80 s | 50 s | 30 s |

The columns' loads are 4.8, 1.9 and 4.8 MB/s. We chose the third rule, since it changes nothing until a shipment fails. The fourth would also shrink shipments that only wait for their link's quota.
The model shows that this can happen, and not that it is what happened: it has no settlers and no reads, and the real run has not been repeated.
[Shipments now shrink further](bugs/bug-retries-kept-a-weak-store-jammed.md) for a store that is too weak even for one entry.

## Rolling from 130ed6e0 and back

Two live runs had two regions, each with three schedulers, five gates and three pods, and a store of three. The trios regrouped in each direction, under 15 requests/s from OpenAI's SDK without retries.
The second fleet was planned as large. Between its rolls, three settlers' processes were killed and one was frozen, and a store node and four recording gates were killed.
All 2,911 and 3,705 replies were exact, and usage had exactly the requests and tokens that were received, with none in doubt.

## Four played loads

These studies play facts that were captured from a live scheduler: 4.7 for each request, which with its verdict take 900 bytes of the log.
`python -m lanternfall_lab.studies.settling_afar` runs the whole path in six emulated regions. Each row ran once, on 32 shared cores, at about `7304c00b`.
**The goal of 50,000 requests/s is missed,** since each of the four settlers fills a core. [The journal](records-under-overload.md) has each stage's cost.

| Requests/s | Fault | Result |
|--:|---|---|
| 35,000 | None | Usage is 22 s behind after 105 s, and slowly growing |
| 50,000 | None | 44 s behind after 75 s, and growing |
| 25,000 | The store is frozen for 60 s | Within 60 s again after 135 s, and then exact |
| 22,000 | Settlers are killed while the host withholds a quarter of the CPU | The store stays jammed for minutes |

Since then a settler takes 46 to 55 µs a request, where it took 77 to 89 ([three runs each, on busy cores](a-cheaper-settler.md)).
At about `d92e98f5`, reading one tenant's totals for a day took 0.04 to 0.08 s (`settling --requests 10000000 --hours 24`).
