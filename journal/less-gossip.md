# Less gossip, and flow control for summaries

**Problem.** At [full size](gossip-at-full-size.md) a scheduler took 16.0 ms a request, against 12.7 in one region. Summaries had no flow control, and the [racks' links](one-region-and-the-racks.md) were busy with questions about members.
Every gain below is simulated. Live, a cluster of `130ed6e0` with two regions of two cells rolled to this code and back, with no error in 2,242 replies and exact usage.

## Where a scheduler's time went

| Share of its samples | Full size (19,049 samples) | One region (2,298) |
|---|--:|--:|
| Taking summaries | 7.6% | |
| Publishing them | 3.4% | |
| Decoding messages of every kind | 5.5% | 2.2% |
| Taking digests | 3.5% | 2.5% |
| Publishing them | 1.5% | 1.2% |
| Putting keys in the prefix index | 2.4% | 2.4% |

So other regions took about 15 points, which is most of the difference. Digests are the most bytes, but were only 170 of a serving machine's 17,000 packets a second.

## What each change gains

| Change | Measured on | Before | After |
|---|---|--:|--:|
| A lost pod hurries only the summaries that show it | Summaries a second from ten cells, which lose three pods a second. The least is 25 | 61 | 31.5 |
| A digest has another region's keys only for a follower that sends summaries there | MB/s into and out of a scheduler, in a played fleet of 8,640 servers | 2.56, 1.84 | 2.17, 1.29 |
| That, and no redrawing of a remote model's lists for a minor change in one pod | Its CPU, ms a second, in two runs on a busy machine | 98, 84 | 79, 71 |
| Past eight cells, digests go 2.5 times a second, and not 5 | Its messages a second, in and out | 93, 61 | 71, 38 |
| | Its MB/s | 2.17, 1.29 | 2.01, 1.12 |
| | Its CPU | 79, 71 | 78, 64 |
| Past 100 schedulers, they ask each other for members less often | Questions a second from each of 120 | 40 | 5 |

The played fleet is `studies.cells.following --no-watcher`, with 56 bytes of keys in a change and 0.13 of the work forwarded, which gives about the bytes that were seen live.

Goodput under `target`, with 12 models, on seeds 1 and 2. The warm-ups were 40 to 45 s, so the models' pods had not settled.

| Fleet | | Good | Prefix hits |
|---|---|--:|--:|
| One region of 486 servers in five cells | Five digests a second | 90.7, 93.2% | 51.1, 48.9% |
| | Half as many | 90.9, 93.0% | 50.5, 48.7% |
| Six regions of 72 servers in three cells | Before | 92.6, 91.6% | 49.8, 49.7% |
| | With every change to digests and summaries | 92.6, 91.5% | 49.6, 48.6% |

So goodput is the same, and hits are 0.1 to 1.1 points lower. The six regions' egress rose from $0.21 in both runs to $0.23 and $0.25, and we did not find which change does that.

**Members at full size** were already cheap: 52 questions a second on a link. Look-ups of single pods were 163. A pod renews every 2 s with its own cell.
We first counted a fleet of many schedulers as large in every way. That would also have held news of a pod back for up to 15 s, so only the asking is slower. A page of changes that is lost now takes a quarter of a second for each scheduler to be made up for.
A pod that is new, and has not merely moved, is now announced at once in any fleet. That adds 14% to the answers while 1,728 pods start, and nothing afterwards.

## Flow control

A `Follow` carries the follower's clock, and each summary returns it, plus the time since it came. So a follower knows how old a summary is at most, whatever the two clocks say.

- **Order.** A summary is dropped if the same run of its sender has sent a later one, or if another sender's was sent over 0.5 s later. A stricter rule could lock out a better publisher whose timer has an unlucky phase.
- **While summaries are over 2 s late, a follower lets the queue run out.** It then asks twice in each measured round trip. While none comes, it backs off to 2 s, or to 30 s if it has a watcher.
- **A follower whose news is over 2 s old is sent one summary,** and not three seconds of them.

The campaign's `slow_links` gives a link room for 0.6 to 3 times its summaries, and stalls it for 0.5 to 6 s in every 30, for two minutes. The longest queue is in seconds of the usual summaries, on 16 seeds:

| Room | Before | After |
|---|--:|--:|
| 0.6 or 0.8 | 81 to 7,138 | 6 to 17 |
| 2 or 3, with stalls of 3 or 6 s | 16 to 292 | 9 to 17 |
| 2 or 3, with stalls of 0.5 s | 1 | 1 |

The earlier page's narrow link, after one stall of 6 s, carried 239 kB/s and ended with a queue of 65 s. It now carries 42 kB/s and ends with none. Schedulers are blind for 25% of those 30 s, against 22%, when they were reading summaries many seconds old.
**The cost** is that a region is seen again up to 2 s later after a partition.

What failed on the way:

| Tried | Result |
|---|---|
| Only to stop asking while summaries are late | Worse than nothing on a link with 0.6 of the room: a queue of 110 s for 19. The pause made every follower ask for a whole table |
| To ask once in each round trip, and keep to the publisher that answered first | Schedulers stayed blind for 4 s beside an empty link. Now a much fresher answer is taken from anyone |
| To let a watcher's followers take late answers | Each went on to a publisher of its own: 60 kB/s and 34% blind after the stall, for 43 and 25% |
| To start a stream for a follower whose last summary was late, but recent | The narrowest link's traffic did not fall at all |

## Why too few pods moved at full size

The inference was right. The leader dealt pods every 3 s until 97 s into the load. No controller led again until 234 s, and pods next moved at 263 s: 133 of them at once, to a model that had risen.
The term was lost again after 274 s. So pods were dealt in about 12 of the 120 scored seconds. The leader took 0.19 cores, and its rounds had kept their pace with 8,640 pods, so we changed nothing in it.

**It still needs the store to answer within 3 s,** since its lease lasts for 6. A longer lease would only have helped while the store had a majority, and would slow every takeover.

## A pod that was taken from a model which had just loaded

A model that waits for a turn inside its geography may lose its only pod elsewhere, so that two such models can trade places. That rule did not spare a pod whose own turn had just begun. Now it does.
With eight bound models on six servers, three of 40 loads in half an hour were thrown away after 6 s, and now none of 37 is. A model's second pod can still go that soon, once its pod inside is on its way.

## On real processes

A second tester ran 14 schedulers in seven cells and three regions, with no load, and asked each about three times a second which pods it saw. The mixed cluster had nine new schedulers and five of 0.3.1. These are single runs, and they found no fault.

| Trouble | Seconds from its end until all saw every region | Mixed |
|---|--:|--:|
| Two watchers frozen for 8 s; for 25 s | 0; 4.1 | 0; 0.7 |
| All of a region's schedulers killed; both of its gates | 1.0; 0 | 1.0; 0 |
| A region cut off for 40 s; one way for 12 s | 3.1; 0 | 3.4; 0 |
| One direction of a link at 100 kb/s for 40 s; stopped for 8 s | 0; 0 | 0; 0.3 |

The 4.1 s were the thawed schedulers' own. They probably took the summaries that had waited in their sockets for a slow link's, and held back.
A summary's age includes the time that its follower's question took, so a region whose *outbound* link has collapsed also loses sight of the other end.

## What is left

- Half of a digest is its own region's keys, which every scheduler must read. Their cost grows with a region's requests, and only an index that is divided among schedulers would end that.
- After these changes the played scheduler's profile is flat. No function has a tenth of it.
- Summaries still come 2.5 times a second. Half as many might save 4% of a scheduler, but a follower gives up on a publisher after 0.9 s, and hosts stall for longer than the difference.
