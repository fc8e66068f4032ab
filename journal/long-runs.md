# Memory in long runs, and CPU outside the schedulers

All figures are live, on `laptop`, on a shared machine whose load average was 35 to 110. Pairs ran side by side.

## Does anything grow without bound?

In short runs each store grew 2 to 4 MB a minute, and we suspected the ledger's index. It was not that. A heap profile at 12 minutes showed 42 of
about 46 MB in NATS's pooled block buffers, a few for each stream and its Raft log. Go lets a heap double before collecting, and had collected only 17
times. So it was a slow climb to a ceiling.

| Minutes | 1–2 | 10 | 18–19 | 22 | 28–30 | 34 |
|---|--:|--:|--:|--:|--:|--:|
| Store, resident MB, with retention cut to 9 MB in all | 30 | 102 | 110 | 114 | 115 | |
| The same, usual retention | 39 | 105 | 92 | 120 | 118 | 120 |
| With `GOGC=50` | 37 | 79 | 69 | 87 | 85 | 89 |
| **With `GOGC=25`** | 32 | 63 | 60 | 71 | 72 | 71 |
| Decode pod, private MB | 28 | 41 | 42 | 42 | 42 | 42 |
| Scheduler, private MB | 126 | 155 | 155 | 155 | 155 | 155 |
| Leading controller (`dpp`), private MB | 13.1 | 13.6 | 13.8 | 13.9 | 14.1 | 14.2 |
| Leading gate, private MB | 12.6 | 16.1 | 17.6 | 18.0 | 18.4 | 18.4 |

The first row is one run of 235 requests a second, and the rest another at four fifths of that, with a different setting on each store. The three
stores used 90, 83 and 76 s of CPU, so collecting sooner showed no cost. Some schedulers rose in steps of 10 to 20 MB, in the minutes when the machine was starved.

Resident size says little about a forked node: a controller's stayed at 192.2 MB throughout. The slow rise in private memory of gates and controllers
is most likely pages being copied from the supervisor, which is bounded: over five minutes their counts of Python allocations moved by at most about 200 in 495,000.
We have no run of hours, and none that filled the usual retention.

## Pods

With a full cache, the memory audit was 47% of a decode pod's Python time and 66% of a prefill pod's. Short profiles had hidden it (17%), because it grows with
the cache. It visits every extent four times a second, and each visit waits for memory. Auditing less often, or keeping a running total, would
weaken the check. `native/weighing.c` makes the same count but prefetches: 3.5 ms became 0.7 ms for 15,000 cold extents. Nine pods at load 0.8, after
three minutes, took 0.83 cores without it and 0.66 with it.

## The load generator

Parsing was 36% of its Python time, judging 14%, and writing prompts 7%; the kernel is a quarter of the whole.

| Reading a reply of 64 events, 4,000 replies at once | µs | Before |
|---|--:|--:|
| One growing buffer, and one regular expression over it | 551, 614, 640 | 597, 492, 473 |
| Decoding all its events in one call, with no care for odd ones | 346, 378, 338 | 524, 578, 490 |
| **Skimming in C the events that are like one already decoded** | 211, 217, 214 | 351, 393, 382 |

Live, that took a request from 2.03 to 1.81 ms (one pair). Every byte is still compared, and a test holds skimming to the full parsers on streams that are cut up and damaged.
Without a compiler the twin is a little slower than what it replaced (473, 467, 470 µs against 393, 342, 448). What remains is spread thinly.

## Wires

At scale 0.05 all fifteen took 0.35 cores, two fifths of it in the kernel. Their 10 ms tick is what makes the meter sharp, so we left them alone.
