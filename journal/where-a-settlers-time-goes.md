# Where a settler's time goes

These runs are of [settling in stages](settling-in-stages.md). **None is the whole target.** At 22,000 requests/s from 540 schedulers the played writers and recorders alone take 18 cores. We had about ten, on a machine whose load average was over 100. So each run has one partition's full load, or a smaller fleet. Nothing ran at 50,000/s.

## One partition of the target, in a model

The settler and its store client are real, and its CPU time passes on its clock. NATS and the recorders are modelled. There are 540 schedulers, 5,500 requests/s and four million remembered calls. Round trips take about 1 s, and the store stalls for 6 s about every 75 s. The settler is killed at 240 s. Each cell gives two runs, in steps of 30 s, and both ended exact.

| Phase | Lasts | Usage is behind by | Computing | Otherwise it waits for |
|---|---|---|---|---|
| Steady | | 25 to 50 s, and 31 to 41 s | 42 to 72% | Its next read |
| No settler | 15 s | | | The membership |
| Its successor reads its calls and the recent log | About 30 s, and about 50 s | Up to 95 s | 57%, and about half | The calls' 512 chunks |
| It loads the older pages that entries need | About 50 s, and hardly any | Up to 144 s | 11 to 41% | Seven round trips a page |
| It catches up | About 180 s, and about 120 s | At worst 187 s, and 138 s | 100% | Nothing |
| Within 60 s again | 300 s, and 210 s after the kill | | | |

Release 0.4.0 was 208 to 242 s behind in that model after ten minutes, before any kill, and computed for 28% of the time.

**The limit** is about 3 µs of CPU and two commits in a row for a bill, which here is 4 s. We are at 90 to 100 µs on these crowded cores, and about 35 s. So a settler that is behind is now bound by its CPU, and that stands in the way of 50,000/s: a partition would need 80 µs or less just to keep up. The last bills to come are hang-ups, which wait for their deadlines. In the catch-up, verdicts count only once the backlog before them has been read.

## Live

`python -m lanternfall_lab.studies.settling_afar`, with real recorders, settlers and five store nodes in six emulated regions, all on disk. Steal was at most 5%, but for 23% in the last minute of the second run.

| Options | Result |
|---|---|
| `--rate 5500 --partition 0 --schedulers 12 --kill --settler-delay 1` | At worst 129 s behind, within 60 s again 195 s after the kill, then 46 to 57 s. Exact. The settler took 0.5 to 0.9 cores and 1.1 GB |
| The same, with another seed | At worst 101 s behind, within 60 s again 135 s after the kill, then 11 to 29 s. Exact |
| `--rate 2000 --schedulers 4 --outage 300` | 346 s behind at the thaw, and 173 s after another 75 s of load. Exact |
| The first, with `--schedulers 36`, before the fix below | **Failed.** 236 s behind and growing when we stopped it at 300 s |

The failed run was starved of CPU, and its recorders' backlog grew to 950 MB, for a reason that we did not trace. Receipts then came long after their completions. The settler judged each such try again in every round, which took nine tenths of its time. It now judges them when they are due. We did not repeat that run.

## What a new format would save

`python -m lanternfall_lab.studies.entry_shapes` appends one partition's facts to a real store of three nodes, three times in each shape.

| Entries | Bytes a request | Appends a request | The store's CPU a request | Requests/s |
|---|--:|--:|--:|--:|
| One for each page, as today | 580 | 0.098 | 69 to 128 µs | 10,400 to 17,300 |
| One for each trio | 657 | 0.008 | 41 to 48 µs | 24,800 to 36,600 |
| The same, with only receipts | 189 | 0.008 | 13 to 21 µs | 68,100 to 77,600 |

Many pages in an entry halve the store's work, but compress worse, which we had not expected. They save the settler nothing. The larger gain is to ship less for each request. Both need another way for a look-up to find its page, and so a new format. We built neither, since [traces](telling-a-late-fact-from-a-repeat.md) made bills exact without one.

## 22,000 requests/s from 540 schedulers, on one machine

`settling_afar --rate 22000 --schedulers 90 --live-gib 3`, on 32 otherwise quiet cores with 1 to 6% steal. **No run kept up, and none was left to end,** so none was checked for exact totals.

| Run | Result |
|---|---|
| Recorders' disks on the machine's disk | They filled 67 GB in two minutes. The study was at fault: it played each [note of a position](bugs/bug-a-crash-left-ten-seconds-of-tokens-unbilled.md) as a fact, 12.4 a request for 4.8 |
| With that mended, recorders' disks in memory, `--kill --settler-delay 1` | 41 s behind at the kill, and 86 s after 105 s. The log took 9 MB/s of about 20, in 1,900 appends a second |
| With no fault | 32 s behind after 60 s, and the fullest recorder's backlog grew by 2 MB/s. An append took 2 s, and a shipment 3 s |
| Shipments of up to 64 entries, which only a failure halves | Better for 45 s. Then appends took 3 to 6 s and timed out, and usage was 66 s behind after 90 s. We dropped it |

We had suspected the recorders' allowances of the log's room. They waited for none. The store's appends are what is slow.
The players take 18 cores, so 150 to 190 threads were ready to run, and each store server got half a core. All five share one disk, where a sync took 2.5 ms.
This machine therefore cannot tell whether a store with machines of its own keeps up. Players at a lower priority have not been tried.

## Counting verdicts ahead of the backlog

A settler counts a verdict when it reads it back, and a slow settler's verdicts lie behind its whole backlog. We built a prototype that also reads the verdicts alone, to the end of the log, after each save, and adds those that are their requests' first. It ran in the rig of `tests/records/test_backlog.py`, on 140 s of a load that the settler cannot keep up with. The extra read cost no time there.

| | Seconds until the final answers were counted | Until all was counted | Entries by which totals led the checkpoint |
|---|--:|--:|--:|
| As it is | 180 | 280 | 0 |
| Counting ahead | 10 | 190 | 29,957 |

Both were exact. We did not keep it, for three reasons:

- After a restore, a settler of this release or of 0.4.0 looks only 100,000 entries past its checkpoint for lost ones that the totals may have counted. A longer lead could bill twice, and at full size that is under two minutes of the log.
- It must stop at a page that has left memory. With room for 5,000 ids, it led by only 3,268 entries.
- It reads and decodes each verdict at least once more, just when the settler is short of its link or its CPU.
