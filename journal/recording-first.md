# Recording first

## The problem

Replies were exact under faults, and their records were not. A resume was served before any safe record of it existed, so a
final `cancelled` had to prove that no scheduler had served one. Every scheduler's memory, disk and clock was a witness. Each
fix added a witness: watermarks, gaps, traces, crash notes in the supervisor's memory, completions shown to peers. The
request log had grown to 2,800 lines, and the list of known issues grew while it was being worked on.

The new rule is that a resume sends no token until its fact is saved by two of three recorders. Then only recorders are
witnesses, and a quorum of them is enough. [The manual](../docs/records.md) describes it, and
[the models](modelling-the-records.md) check it. This entry has the choices that were made while building the write side.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What makes a resume safe? | Two of any trio | An owner with a fence: a region that is cut off could not resume. A timer that closes requests: a long partition makes a false `cancelled` final |
| Where is the stamp? | On the batch | In the fact: a refused fact would be encoded again, and its time would no longer be when it happened |
| Which facts have stamps? | Only those that tokens wait for | All: a late end would be refused, and it can only remove a doubt. A first leg's open needs none, since any resume proves it |
| How does a trio join? | Its first mark is its listing | A roster beside the marks, with starts and ends: two records that can disagree, and nothing gained. A first-ever run simply covers all earlier time |
| Who ships when a region has no store? | The recorder in another region that has the copy | Relaying between recorders: ends already go there, and opens can wait |
| What if no trio runs? | The scheduler appends to the log, and checks that no mark had passed its stamp | Refusing: a one-region fleet whose nodes have other names than the file implies worked before, and would have lost every record. A recorder in each such node: a dead one with a random name would hold up verdicts until it was retired |
| Which nodes fill a small trio? | Controllers, then fixed pods | Store nodes: they have no sockets to other nodes. A pair with both needed: losing either scheduler would stop resumes at the other |
| When does a draining node stop recording? | Last | First: when a whole cluster stops, its last ends would have no recorder. The disk's lock already keeps two runs apart |
| A fleet that restarts with slow clocks | The fleet clock stays after the marks | Refusing stamps until the clocks catch up, which could take as long as they are wrong |

## Cost

Live, on three shared cores of an AMD EPYC virtual machine, with `lanternfall_lab.studies.recorder_cost`. Each figure is from one run.

A batch costs each node about 0.5 to 0.9 ms whatever its size, mostly in wake-ups and the hand-off to the disk's thread. A fact costs
3 to 6 µs. So the gathering time decides everything:

| At 700 requests/s | The writer | A recorder | An ending waits (median, p99) |
|---|--:|--:|--:|
| Ends gather for 10 ms, syncs for 2 ms; open, write, sync and close each time | 103 µs | 100 to 126 µs | 8 ms, 19 ms |
| 25 ms and 20 ms; one `write` to a file opened with `O_DSYNC` | 66 µs | 53 to 61 µs | 16 ms, 31 ms |
| The same, later, on a busier machine | 86 µs | 73 to 81 µs | 16 ms, 29 ms |

The two changes were not measured apart. An idle writer sends at once, and facts that tokens wait for gather for only 2 ms.
At 40,000 requests/s a recorder used 22% of a core, and 31% if it also shipped. That is ten times the largest region's load, so its limit was not sought.

Every ending now waits for another region, where before only a resumable one did. Live on `laptop`, an unstreamed reply of one token took a median of 63 or 64 ms
in each region before. It now takes 125, 133 and 149 ms in us-west, us-east and eu-west, which is one round trip more (three runs of 25 requests
each; the new code ran first, and then the old). That buys the bill for replies that complete just before their region is lost.

## What the seeded faults found

`tests/records/test_recorder_faults.py` runs the real code in virtual time, and catches three planted bugs. It found five real ones.

- **A pause looked like a stalled disk.** A mark went to the log without waiting over a second for its copy on disk. After a pause
  the timer fired first, so the next run found its disk behind the log, and left a gap.
- **A recorder's clock never came back.** Gates and pods only followed schedulers, and the higher of two times wins. When the one scheduler
  restarted three seconds slow, its recorders disagreed with it for good, and confirmed no stamp. Recorders now vote on the time too.
- **A new run forgot its trio's highest mark.** Its first mark, which claims nothing, replaced the last on disk. The trio then restarted an hour slow,
  without the store, and took stamps behind its own marks. The disk now keeps the highest.
- **Marks that no disk had** allow the same. So a recorder whose disk fails now sends no marks. That also removed the first bug's timer.
- **A run that heard of a higher one of its name stopped believing its disk,** though the higher one was only its own predecessor with a fast clock. With another disk lost,
  that left a gap, in two of 1,000 seeds. It now only waits for both peers.

A live test found one more. A store of one node founds no streams, and a recorder reads the log before it writes. So with `stores = 1` no recorder
caught up, unless a fact happened to make the right stream. A reader now makes its partition's stream.

## Wrong guesses

- A closed trio seemed to cover all later time. Between one trio's closing and the next one's listing, settlers would then
  have taken every deadline as passed. Coverage now never runs ahead of the newest open mark.
- A replaced recorder that heard of its successor first just started a higher run. Its answers then counted again, while the successor
  still vouched with the other peer. A run on a doubtful disk now takes nothing until both peers know of it.
- Appends were to share the store's link quota. The store needs all of that for its own copies, so records have a quota of their own.
- The first measurement showed a writer at 98% of a core. That was the load generator, since uvloop does not sleep for under a millisecond.
