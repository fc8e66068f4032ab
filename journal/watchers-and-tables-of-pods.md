# Following the fleet without multiplying by schedulers

**Problem.** Every scheduler of a cell read every pod's status, and every scheduler had its own copy of each other cell's digest and each region's summary.
In one cell of 144 servers and four schedulers, 9.3 of a request's 23.7 messages were statuses and usage reports. At 8,640 servers live, each link carried 16 to 25 MB/s of summaries, and each scheduler sent 5 MB/s of digests.

**Result.** This is one scheduler of six regions of ten cells, with the rest of the fleet played (`lanternfall_lab.studies.cells.following`, two or three runs each on busy cores). It leaves out sockets, which cost about 50 µs a message.

| Each second | Before | A cell's watcher | Its other schedulers |
|---|--:|--:|--:|
| Messages in, and out | 805, 88 | 788, 116 | 93, 61 |
| MB in, and out | 2.7, 2.5 | 1.3, 2.2 | 1.3, 1.0 |
| CPU, ms | 104 to 112 | 79 to 87 | 65 to 89 |

A link carries 50 summaries a second where it carried 200, with four schedulers a cell, and their loads take 9 KB where they took 35.

## One watcher a cell

Reading a status costs about twice what handling it does, and handling was 5% of a live scheduler. So the watcher relays whole statuses in batches of 40 ms, and each follower runs the same code on them as before.
Alone, that took a simulated cell from 23.7 messages a request to 16.0.

| Option | Why not |
|---|---|
| Two watchers | It saves half of the statuses where one saves three quarters. The second buys nothing, since a follower that misses a status asks the pod, which is quicker than turning to another watcher |
| Each scheduler watches a share of the pods | The load is even, but batches grow with the square of the schedulers, and every scheduler's loss disturbs all the others |
| The watcher judges health, and sends verdicts | It cannot time another scheduler's streams, or see a cut between a pod and a follower |
| Statuses also go with token frames | A third of the pods decode, so a third of the statuses would still be multiplied. Followers watch the frames instead, and ask a pod whose frames have stopped |
| Pods choose who hears them | A scheduler of 0.3.1 would go deaf. So pods report to all, and a follower *excuses* each pod for 30 s |

None of those was built. Three things went wrong on the way.

- A pod's first resting status was held for 250 ms like the later ones, while followers still expected it within 210.
- The member list keeps an unlisted pod only while it hears it, and a follower hears nothing on the wire. A relayed status now counts.
- A follower that woke to a backlog would have asked a pod once for each status, and got eight back each time.

## Tables as changes

A load took 180 bytes and its name and stamp 25. Now a digest or summary has a row of 46 bytes for each pod, and a whole load only when something steady has changed. Rows are unpacked when a plan needs them.
In a simulated digest of 52 KB, 30 were loads, which become 7. **The other 22 are cache keys,** about half of that at full size, where other regions hear fewer. Every scheduler indexes its whole region, so about 0.6 MB/s of keys is its floor, and the aim of 0.3 MB/s is out of reach without another index.

A check of every accepted table against its publisher's, over 340 seeds of the campaign, found one wrong. A publisher had restarted after two messages, and its follower took the new run's third for the next change. It gave pods each other's rows for two minutes. Each run now numbers its messages from another start.

Bad news goes at most ten times a second, and a follower looks for a better publisher less often among many pods. Both had multiplied traffic while pods came and went.

## Ranking when a plan needs it

The plan was to rank in numpy columns. But the planner needs objects, and at full size most of the 72 lists of a scheduler, one for each model and region, are never looked at between two ticks. So a list is redrawn when a plan needs it, when its pods change, and otherwise at every fourth tick.
The played fleet has no requests, so it shows the most that this gains. Its gain was not timed apart from the tables'.

What is left there is flat, and bound by cache misses: a quarter is ranking, a fifth keys, and a seventh each publishing and taking rows.

## What it costs

These are simulated under `target` at load 0.8, with the relay and lazy ranking on and off. The p99 gap was 205 or 206 ms in every run.

| Fleet | Seeds | Change in the good share, points | Change in p99 first token |
|---|--:|---|---|
| One cell of 144 servers | 12 | +0.19 on average, from −0.93 to +1.99 | −1.5% on average |
| Four regions of 48 | 5 | +0.10, from −0.13 to +0.48 | +1.6% |

A first version made 1.2% more offers, since a relayed status wiped out the work that its follower had sent meanwhile. The estimates now keep that.

When the busiest of 144 servers vanishes, its streams' median pause was 0.83 s with the relay and 0.78 s without, and their p99 1.53 s and 1.57 s (means of six seeds, whose medians range over 0.14 s). If the watcher freezes at the same moment, the relay adds 0.10 s to the median (three seeds).
If only the path from a pod to a follower is cut, the relay adds 0.2 s in 8 seeds of 12, and the longest pause is 0.55 s for 0.39. The follower believes one more relayed status, since a frame came before it.

We tried believing a status only if a frame had come just before it. Within 60 ms, the longest pause was 0.45 s, and 5 seeds still paused longer. Within 20 ms, all 12 matched the runs without the relay. That was left out. A watcher that is 20 ms late would then make its followers doubt sound pods, each of which reports to them directly for 5 s, and we could not measure that on a busy region.

A follower that is cut off from another region still gets its summaries from the watcher, so it learns of the cut only from unanswered offers. With four pods a region, that refused 1 or 2 of 150 requests, where none was refused without the relay. With 40 it refused 1 of 2,000, for 0 to 4 (one seed each).

## Live

One cell of 144 servers ran on four cores at load 0.35, once on 0.3.1 and once with this and all other work since (`lanternfall_lab.studies.one_cell --load 0.35 --stores 1 --warmup 25 --seconds 15`).
A scheduler took 8.2 and then 7.5 ms a request, the product 18.2 and 15.7, and the load generator 1.65 and 1.84. Internal packets fell from 90 to 56. **None of that is the halving that was wanted.**
Idle, the cell took 1.05 cores on 0.3.1 and 0.43 now, of which four schedulers take 0.18. The study's own idle figure was 1.38, since every scheduler tried to store each new tenant again for 13 s: a merged record's bytes had an empty set that a new one's lacked. That is fixed, so 10,002 tenants take 10,002 writes and not 31,800. The study also waits for the store to settle.

Two regions with three cells of three schedulers rolled from 0.3.1 and back under 28 requests/s. All 11,254 requests were good.

## Wrong guesses

- **Sticky decode pods** would cut the token frames that cross cells, we thought. Preferring pods that a scheduler had just used gave 4.86 to 4.89 frames a request, for 4.95, in three cells, and two of three variants lost over a point of goodput. A small model has only two or three decode pods, which all its schedulers share, and those frames already have ten rows each.
- **Planning** was 3% of a live scheduler, and 5% with making the offer, both in one cell and on racks. We left it alone.
- **Keeping a recovery's backlog until a report that was made after it** changed no figure on three seeds.

## Four schedulers a cell

The shipped fleets keep four. A follower's fixed cost is now small, so three would save little, and would leave two to carry the cell while one restarts.
