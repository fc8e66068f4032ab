# Settling from afar

**The problem.** At [full size](a-region-that-recovers.md#what-only-full-size-showed), exported usage stopped at 2.0 million of 7.1 million requests, and settlers' hosts grew past 1 GB.
No logs were kept, and the fleet could not be run again. Settlers had been [measured](settling-from-the-log.md#speed) at 22,000 requests/s, but only on loopback and with no quota.

## Reproducing it

`studies.settling_afar` starts a real cluster in six regions, with five store nodes, the links' delays and the full-size quotas, but one pod a region. It appends the facts of 240 schedulers and 10,000 tenants.
All of it shared six cores, of which the store took three. Each run was made once.

At 7,300 requests/s the old code kept up, but only just: one settler was busy for 228 s of 240, and usage was 40 s behind. At 14,600, with the settlers' hosts killed once, it showed what the fleet had.
Usage stood at 674,813 for 45 s, and the largest host reached 1.2 GB. The fleet's machines were slower and its hosts had other work, which is probably why half that load was enough there. That is an inference.

## The cause

**A settler waited for the store at every step, one step after another.** From the farthest host a batch of 1 MB took 0.3 to 0.6 s, a page 1.1 s, a round's verdicts 3.5 s and a save 4 s. Its CPU was idle for most of that.
Once it was behind, four things kept it there:

- It read every new page, to learn that it was empty. When it was behind, that fetched the page's whole future too.
- It decided nothing until it had read its last verdicts back, and those were at the end of the log. In six minutes, most settlers decided twice. So usage stood still in between.
- Meanwhile requests piled up past `MAX_HELD`, and their pages were dropped and read again. This was our first suspect, but it was a consequence.
- A round of up to 50 s saved no checkpoint, so a neighbour stood in. All four partitions ended with two settlers, and two on one host share one quota.

**Two quotas were also too small.** A request takes 530 bytes of the log here, about 200 of them its verdict. The fleet's figure was nearer 1 KB.

| At 22,000 requests/s, by arithmetic | Needs | Had | Has |
|---|--:|--:|--:|
| A settler's verdicts, totals and calls | 1.3 MB/s | 1.3 | 3.0 |
| The one recorder of each trio that ships, if regions are even | 0.3 MB/s | 0.38 | 0.88 |
| A link from a store node that leads two partitions, or all four, with archivers' and settlers' reads | 12, or 20 MB/s | 15.7 | 29.2 |
| A settler's CPU | 0.36 of a core | 1 | 1 |

So the 1.9 GB that waited at recorders at twice the load was more likely their own quota than the store's.
We also found that **NATS gives a direct read to a random replica,** not the nearest. From Asia, 22 of 25 took 150 to 265 ms. We left that: keeping reads local would fail them while the local replica is being copied.

## The changes

`studies.settling_model` runs one real settler in virtual time, with Asia's delays and its real CPU time, at a quarter of 22,000 requests/s. It starts 60 s late. Each variant ran once.

| Seconds that usage is behind, at | 90 s | 120 s | 180 s | 300 s |
|---|--:|--:|--:|--:|
| The old code. It was still not exact 11 minutes after the load | 74 | 103 | 163 | 282 |
| The old code, with the new quota and reads of 4 MiB. Nor was this | 74 | 103 | 163 | 255 |
| **The new code** | 74 | 11 | 15 | 13 |
| With the old quota | 74 | 101 | 83 | 70 |
| With reads of 1 MiB | 74 | 88 | 64 | 13 |
| Reading every new page | 74 | 81 | 11 | 14 |
| The new code, on engines that do not repeat, whose verdicts wait 30 s | 74 | 48 | 42 | 40 |

It settles 15,400 requests a CPU-second, or 11,000 on engines that do not repeat, without the NATS client. That is twice to three times a partition's load, and so is the write quota.

- **A busy round reads, applies, appends and saves at once,** and each request is decided once. A page that left memory waits until its own verdicts have been read back. These two were not measured apart.
- **A new page is begun unread.** A checkpoint notes the last arrival that it includes, and a request that arrived after all those outside memory can have no entry there. That relies on no clock, except after a gap or an
  earlier release's checkpoint, when pages are read for an hour past the next mark. A request dated far ahead would only bring the reads back. Asking the store for a page's first entry was rejected, since NATS skips an entry that it cannot read.
- **An idle page keeps only its pending requests.** Nearly every page has one that waits for its deadline, and would be read again for it. This was not measured alone.
- **In a large region, the store and the records each count as several senders.** Larger weights would have cut every small fleet's other quotas, and gates of the last release would not have known of them. Nodes already make room for counts that their peers state.
  At full size it takes 42 MB/s from the 1,180 that are leased for KV cache.

| Live, on six cores | Billed when the load ended | Exact after | Largest host |
|---|--:|--:|--:|
| 7,300/s for 180 s, old | 74% | 60 s | 405 MB |
| The same, new | 91%, about 15 s behind | 30 s | 283 MB |
| 14,600/s for 300 s, hosts killed at 60 s, old | 19% | 34% after 120 s | 1,216 MB |
| The same for 180 s, with the overlap but the old quotas and reads | 40% | 90 s | 714 MB |
| For 300 s, with the faults below | 82% | 45 s | 2,051 MB |
| **For 300 s, new** | 89%, a steady 30 s behind | 45 s | 658 MB |
| 22,000/s for 180 s, new | 59% | 60 s | 821 MB |

Replies take 17 s, usage was read every 15 s, and the new code ran on new seeds. The last two runs settled 12,700 and 15,200 requests for each CPU-second of their hosts.
**At 22,000 the live settlers fell behind,** at about two thirds of the load. The six cores were already nearly full at 14,600, so only the model shows that load held.

## What went wrong on the way

- **Loading 32 pages at once made them all time out,** on busy cores, and one settler made no headway for minutes. It now halves that number after a failure.
- **That settler went on reading ahead,** and its host grew to 2 GB. The read-ahead is now bounded by what is waiting, and not by each round.
- **A restarted settler was stood in for** while it loaded its open pages. It now saves its unchanged checkpoint meanwhile.
- **A page after a gap was begun unread,** since the gap had been read but not yet applied. A test caught it.

## Credits

A checkpoint had every tenant's waiver credit, and must fit in a message of 8 MiB. It now has the 50,000 that changed last, which take at most 2 MB. That order follows from the log, so rival settlers agree.
A tenant that is forgotten starts afresh. Keys of their own would lose nothing, but would have to be saved in step with the checkpoint.

## What is left

A verdict still counts only when it is read back. So after an outage, usage stands still until the settler has read the backlog, and `UsageBehind` does not fire while it saves checkpoints.
A backlog that has left the live log is read from the archive 1 MiB at a time, which was not measured.
