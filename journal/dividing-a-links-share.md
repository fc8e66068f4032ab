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
