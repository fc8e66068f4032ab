# Summaries that filled the links

**Problem.** The full target (8,640 servers, 540 schedulers in 60 cells, `ebcf4e7b`) was 61% good live, where one of its regions alone was 95%. Its link emulators were saturated, mostly by summaries.

| Sent by a machine, live | 60 serving machines, kB/s | 15 link machines, kB/s |
|---|--:|--:|
| `CellDigest` | 6,860 | |
| `Summary` | 1,929 | 15,306 |
| `PassedOnSummary` | 1,486 | |
| Packets that continue a message, of any kind | 729 | 11,480 |
| `Offer` | 4,404 | 3,619 |
| `SaveFacts` | 2,117 | 8,305 |
| `TokenFrame` | 704 | 311 |

[By design](watchers-and-tables-of-pods.md), only a cell's watcher hears another region, so 300 streams of summaries cross the links. The 2,400 streams that watchers pass on took about 110 kB/s each, so those 300 should take 33 MB/s.
The links carried 230 to 400 MB/s of them, depending on whose the continuations were. That is 7 to 12 times as much, and nine times is what no sharing at all would cost.
Taking and publishing summaries was 11% of a scheduler's samples (59 profiles). Digests were 5.0%, against 3.9% in one region.

## The cause is a feedback loop

1. A summary comes every 0.4 s, and a follower asked for its own if the last was 0.5 s old. So a delay of 0.1 s on the link could make all eight followers of a cell ask. Each got a whole table, and 3 s of summaries.
2. After 0.9 s, each chose another publisher at random, and threw away what the earlier ones sent. On a link with a queue, every answer came after the next choice.
3. A follower went back to its watcher's publisher only if that one counted at least as many pods as its own.

The bytes grow with the schedulers, and not with their square. But once the link has a queue, they keep it there.

## What changed

No message changed.

- **A follower waits for a watcher that is still relaying statuses.** While no summary comes, it asks once in 4 s. It leaves the search for a better publisher to the watcher too.
- **A late answer from an earlier publisher is taken,** while the present choice has not answered.
- **Nine tenths of the pods are enough,** for such an answer or for the watcher's publisher.

These are simulated: two idle regions of three cells, with 36 servers and nine schedulers a cell, for 30 s, on two or three seeds. Summaries wait in one queue each way. A *narrow* link carries 3 times their usual bytes, and a *wide* one 12 times. A scheduler is *blind* while it knows no pod of the other region.
The rows with an unlimited link were measured before the limit of one question in 4 s was added. `tests/scheduler/test_late_summaries.py` bounds smaller cases.

| Trouble | Before, kB/s | Blind | After, kB/s | Blind |
|---|--:|--:|--:|--:|
| None | 26 | 0 | 26 | 0 |
| The link stalls for 0.5 s in every 5 | 101 to 126 | 0 | 26 | 0 |
| It stalls for 1.3 s in every 5 | 453 to 470 | 0 | 48 to 52 | 0 |
| Three schedulers a second pause for up to 1.2 s | 96 to 103 | 0 | 39 to 43 | 0 |
| A pod a second pauses for 2 s | 128 to 179 | 0 | 39 to 48 | 0 |
| Stalls of 0.5 s, narrow (measured as early) | 1,403 to 1,414 | 89% | 26 | 0 |
| Stalls of 1.3 s, narrow | 1,443 to 1,454 | 91% | 49 to 56 | 0 |
| One stall of 6 s, wide | 1,407 to 1,442 | 81 to 88% | 98 to 99 | 14% |
| One stall of 6 s, narrow | not run | | 221 to 239 | 22% |

Waiting for the watcher gives most of the gain. The other parts were each left out in turn:

| Without | Case | Result |
|---|---|---|
| Late answers | Stalls of 1.3 s, narrow | The same bytes, but 1.3 to 1.8% blind |
| Nine tenths | Those stalls, with pausing pods and schedulers, narrow | The same on one seed. On the other, 140 kB/s for 82, and 4% blind |
| The limit of one question in 4 s | One stall of 6 s, narrow | The link collapses again: 600 kB/s, and rising at the end |

**The cost.** If a watcher alone is cut off from another region, its followers are blind to that region for about 2.5 s. They used not to be.

## Wrong guess

Packets of 23 to 38 kB looked like whole tables. But an ordinary summary at full size is about that large. In a simulation of six regions of 90 servers under `target`, with no faults, no table was whole.
A summary had 2.2 kB of rows, and 1.8 kB of cache keys and their holders, which grow with the region's requests: 16 times as many at full size. The fault was in how many streams of them there were.

## What was left

All but the first were [taken up later](less-gossip.md).

- **None of this has run live.** How much of the lost 34 points it returns is not known.
- **Summaries have no flow control.** After the stall of 6 s, the narrow link still carried 4 to 7 times its usual summaries at the end. Spreading the followers' questions over the 4 s, and holding them back even while summaries were being passed on, gave 114 to 123 kB/s. It was left out because it would keep a new scheduler blind for up to 4 s.
- **Digests are the largest flow, and do grow with cells times schedulers.** Each goes to 81 schedulers, five times a second. In that simulation a digest was 25% rows, 50% keys for its own region, and 24% keys for other regions, which only a scheduler that publishes summaries needs. Sending those to such schedulers alone, and passing digests on through watchers, were not tried.
- Any lost pod makes every publisher of its region send an extra summary. That was two fifths of the time spent publishing them.

## The 88 lost requests

All 88, and all 3,734 errors (3,590 of them in the scored time), were in eu-west. Machine 133 alone took 130 s to end its last replies, where nine in ten took 35 s or less, so the lost ones were probably its clients'. Its files could not be fetched.
The timeline puts the lost requests between 0 and 240 s, 64 of them between 120 and 180 s, and the errors between 140 and 240 s, at about 60 a second, or half of what a machine offers. Its host withheld only 4% before the run.
**The cause was not found.** A stream with no ending breaks a promise, unless it was the load generator that hung.
