# Regions of hundreds of servers

**Problem.** At a load that 36 servers a region hold, [288 missed 7% of prompts over 32,000 tokens](servers-as-one-machine.md#where-it-stands). The full fleet as servers would have 1,440 a region, and had never been run.
Figures are simulated `peak` with no shedding, one run each on a shared machine, unless marked live.

## The long prompts

**Our guess was wrong.** We suspected queues at the prefill servers that the planner samples. But one region of 288 served every long prompt at load 0.83. It takes two regions to show the fault,
because long, cold prompts are the first to go abroad, where a scheduler's view is older.

A trace of each refused prompt's offers showed five to eight declines, nearly all by *decode* servers, for memory or time. The planner drew at random from the pool's servers that seemed to have room, and went to
the standby only if none did. In a pool of nine that is soon so. In a pool of eighty there is always another that only just seems to, so the prompt ran out of offers while the standby had room.

Now each decline by the pool makes the next server need room for one more such context, and only twelve are looked at before the standby. We did not try more offers, which would add load when it is highest.

| Fleet | Load; seconds | Before: good; over 32k | After |
|---|---|---|---|
| Two regions of 288 | 0.76; 30 after 50, seed 1 | 99.89%; 96.6% | 99.84%; 100.0% |
| Six regions of 288 | 0.83; 30 after 150 | 99.25%; 92.6%, in the earlier entry | 99.85%; 100.0%, on seed 101 |
| Six regions of 36 | 0.88; 120 after 180, seed 1 | 98.77%; 96.6% | 98.70%; 96.6% |

We did not run 288 at a higher load. That run is `python -m lanternfall_lab.studies.lane_time servers 0.2 peak 0.83 150 30 101`. The two regions are the first of that one.

## 1,440 servers a region

**A scheduler**, timed in the simulator, and so without sockets, decoding or HTTP. Planning is from one region at load 0.6, for 8 s after 20 s. The rest is from all six, nearly idle.

| | Before | After |
|---|--:|--:|
| Planning a new request | 425 µs | 240 µs |
| Planning again after a decline | 603 µs | 213 µs |
| Its own region's 6,900 statuses a second, and ranking them | 8% of a core | the same |
| Five other regions' summaries, of 185 KB each | 9% of a core | the same |
| Summaries that reach it | Many were dropped, and 11 of 240 views of a far region were empty | None was dropped, and no view was empty |

Planning searched the whole region whenever two draws had no room, and so did each move. With real engines each request also looked at every pod's context window, which is now kept as a count. Summaries were dropped because the least allowances of 2,880 possible pods used up the whole fixed part of a link, and left a scheduler 0.6 MB/s.
That part now always has 5% of the link to spare, which gives a scheduler 6 MB/s. Racks at full size are not affected.

**The store**, live: one NATS server's CPU, with one client asking.

| | 700 members | 8,700 | Since the change: 700 | 8,700 |
|---|--:|--:|--:|--:|
| A poll with no news | 40 µs | 20 µs | 20 µs | 20 µs |
| Reading one change | 1.0 ms | 7.7 ms | 0.03 ms | 0.1 ms |
| Reading the whole table | 12 ms | 160 ms | 8 ms | 84 ms |

Every node reads every change, so at 8,700 nodes one join would have cost the store a minute of CPU. NATS walked all subjects for each batch, because the filter was `members.*` and not `>`. It is now under a second.
Every node also reread the table every 15 minutes, which would have been 1.5 cores. Beyond 1,000 members that interval now grows with the fleet, which makes it 0.1 cores. Both are by arithmetic.

## Left

- A scheduler spends a fifth to a quarter of a core on reports before it serves anything, and live it will be more. That is linear in the fleet. The next step would be fewer statuses from servers whose load has not changed, and summaries that carry only changes.
- 8,700 nodes that start together each read the whole table, which is 12 minutes of the store's CPU. Such a fleet must be started in stages. Nothing of this size has been run live.
