# Keeping a link within its share, and checking that

**Problem.** No one-second window may exceed the share, although any sender can be frozen at any instant and
the gate and store can vanish. Streams must not stop when they do.

**Options for prompts and tokens.** Leasing them from the gate uses the share best, but ties every stream to
the gate and the store. Dividing a fixed part among the *live* members needs agreement on who is alive, which
a partition takes away. We divide it among everything that the fleet file *allows*. That wastes the allowances
of pods that do not exist, and needs no coordination at all. Neither alternative was built.

**What safety costs.** These follow from the constants; they are not measurements.

- A pacer's rate is its allowance less two bursts, not one. A process frozen between the bucket and the socket
  writes an old burst together with a new one.
- A slice may be spent up to 0.2 s after its grant, so 1.2 s of grants can land in one second. With the fixed
  15% and three spare slices, cache gets at most 64% of the share. Crediting a slice back once the next ask
  proves it spent would give up to about 75%. We left that out: on most built-in links the true capacity is a
  quarter of the share, so the ceiling seldom binds.

**The meter.** A proxy that is stalled for three seconds then reads three lawful seconds at once. Stamping
bytes when they are read would call that a violation. Having senders stamp them would make the check depend on
what it checks, and the store cannot do it. So each read carries the span in which it must have come, and counts
towards a window only if that span is inside it. Live, with the proxy frozen for 1.8 s, a sender at 0.8 of the
share raised nothing and one at twice the share was caught.

**The shaper.** One model serves both runtimes. It commits only 4 ms to the wire at a time, so a change of
rate applies to what is queued, and a late timer takes the turns that it missed. Live, over 2 s each:

| Setting, Gb/s | 0.4 (not shrunk) | 0.4 | 2 | 20 |
|---|---|---|---|---|
| Delivered | 0.399 | 0.400 | 1.999 | 19.974 |

In the simulator a message costs 1.0 µs of CPU inside a region and 2.7 µs across one, with encoding, pacer,
meter and link. A small message that finds its queue empty takes no timer beyond its own arrival.

**A test that was wrong.** The storm test first demanded a peak of 60% of the share, to prove that it pressed
on the limit. On a 150 Mb/s link it reached 45%, since nearly half of such a share is allowances whose steady
rate is a third of their size. It then demanded 75% of the leased part, which is stricter on wide links.
[The first audit](audit-first.md#a-fault-test-that-had-been-changed) found that weaker on narrow ones, and tightened it again.

## Quotas, pacing and backpressure in detail

A fleet is refused if a link is too narrow to let each scheduler send a 128,000-token prompt at once. A pod's quota is at
least 384 KB/s. Where that would take over half of the share, the pods divide that half, and the link needs 12.3 MB/s for each 288 possible pods.
On links of 4 Gb/s or more, the store's and the records' quotas also grow with the region, by up to 28.5 MB/s together.

A pacer beside each store node keeps to the store's quota what the node sends to its peers, and what it answers to clients in other
regions: records, membership, settings and backups. Under `up`, the layout says who is far. Otherwise a client is far if none of three answers
comes within half of the least `rtt_ms`, and all of a store node's far clients share the narrowest link's quota. They call 2,000 ports above
the store node's own. A client that cannot reach that port does without that store node, and logs an error that names the port.

A link may carry less than even the fixed part of its share. Prompts then queue on it, and so do tokens. No gate is
involved, so each scheduler times the answers to its offers (`scheduler/routing/backpressure.py`). Once two in a row from
a region are over 0.1 s late, it pauses before each prompt that it sends there, which
`lanternfall_scheduler_backpressure_pause_seconds` shows. A request that does not fit is served in another region, waits
briefly, or gets `429`. Recoveries of accepted streams go first.

- A spare quota covers one pair of nodes of the same name in a region, until one exits. More such pairs can exceed the share. More `--rented` pods than `max_pods` share the pods' part, once they have heard of each other.
- Calls to a far store node use the spare quota too. Schedulers and commands keep to a part of it each, on Linux. Heartbeats, leases and the opening of a connection are not paced, and nor are a waiting store node's questions.
- A store node that `up` did not start does not know its region, so it keeps to its part of the narrowest link.
- A pod that is frozen between checking a credit and spending it sends late. The gate leaves room for two such credits in any second.
- A live meter can miss an excess of under 2%. If its process stalls, it checks the bytes against the whole stall, and reports them as `blurred_bytes`.
- Bytes in the network cannot be recalled. If a link falls from 10 Gb/s to 2 Mb/s with 31 MB in flight, it reads as cut for KV cache for two minutes or more.
- Only prompts are throttled on a congested link. If it cannot carry even the tokens of its running streams, those fail over.
- A link also reads as cut for KV cache if it carries under about 0.1 Mb/s, if its round trip is over half a second longer than its `rtt_ms`, or if all the remote region's gates are down.
