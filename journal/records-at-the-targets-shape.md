# The records at the target's shape

**The problem.** [Earlier runs](records-under-overload.md) had 240 schedulers, and the target has 540. A page belongs to one scheduler, and each page's facts or verdicts are one append,
so the store's work goes by schedulers as well as by requests. The goals for 50,000 requests/s and for an outage had also not been run since the last fixes.

**Only the catch-up after a kill of every settler is met.** Only one of the five runs that waited for exact totals saw them before it ended.
[Six more runs](#were-the-totals-late-or-wrong) looked for a wrong bill, and all ended exact.

## Method

Every row is one run of `python -m lanternfall_lab.studies.settling_afar --recorder-disks /dev/shm`, on 32 virtual cores that ran nothing else, on a shared host. We added counters and timers to the study and the settler.
The five store nodes shared one disk with 79 GB free, so a patch bounded each archive at 4 GiB in all but the first three runs. The study's lag is the requests that have completed and are not billed, over the rate.
It reads the totals just after it counts the completions, which favours it by the time that an export takes. No comparison was repeated, so small differences mean nothing.

## 22,000 requests/s from 540 schedulers

The options were `--rate 22000 --schedulers 90`. Played writers and recorders took 18 cores, and the machine was about 90% busy.

| Code | Steal | Usage was behind by | Appends a second |
|---|---|---|---|
| `73a16748` | 1 to 4% | 38 s after 90 s, and 42 s after 135 s. At worst 46 s | 2,900 to 5,200 |
| The same | 0 to 2% | 34 s after 90 s, and 41 s after 105 s | 2,800 to 5,000 |
| With fewer and larger appends | 3 to 9% | 42 s after 90 s, and 51 s after 135 s | 1,700 to 3,200 |
| With gentler halving and earlier saves | 5 to 32% for four minutes, then hardly any | 64 s after 90 s, 133 s after 240 s, and 307 s after 495 s | 2,100 to 4,100, in three samples |
| The same, with the archivers' fix | 27% at first, then 0 to 9% | 41 s after 90 s, and 67 s after 195 s | 2,700 to 4,500 |

The fourth run did not recover when the steal ended. At about 500 s its live log was full. The recorders' backlog then filled the machine's memory, and the store's servers died.

**Most of the lag is the settler's pipeline.** A fact is read in one round and decided in the next. Its verdict is appended in the third, read back and applied in two more, and then waits for a save.
With 540 to 1,080 pages to append to, 256 at once, a round took 3 to 10 s, while the settler used about 0.6 of a core. A save took 5 to 10 s. A call with a key also waited up to 14 s for the slowest trio's mark.

### What we tried

- **[Fewer and larger appends](rejected/fewer-and-larger-appends.patch).** Recorders paused up to 3 s longer for a slow store, and a settler appended at most 250 pages a second. We had guessed that the store was limited by the number of appends.
  They fell by a third, but more shipments timed out and usage was no nearer. It also made a test's facts arrive 5 s later. We dropped it.
- **[Gentler halving, and earlier saves](rejected/gentler-halving-and-earlier-saves.patch).** One timeout, which hit up to 138 of 144 recorders at once, cuts a shipment to 128 KiB. That is below a busy recorder's load, and it takes about 20 s to grow back.
  So we halved it instead, and timed each save from the start of the last. Both runs had more steal than the baseline, and neither showed a gain. We dropped both, but they deserve a quiet machine.
- **Archivers keep copying while flushes fail. This is kept.** In the fourth run they were nearly idle for minutes. A flush reads every table before it copies a log, and after a failure only flushes were tried.
  In the fifth run the first flushes took 25 to 74 s and the next five failed, but the archivers kept working.

Each of the two patches applies to `3ad63c99` with `git apply`.

## The goals, at `eac35cfc`

These had 240 schedulers. Steal was at most 2%, except in the last row, where it reached 10%.

| Options | Result |
|---|---|
| `--rate 50000 --seconds 120` | **Missed.** 28 s behind after 60 s, 61 s after 120 s, and 66 s at worst. Exact 105 s after the load. We did not run ten minutes, since the limit was passed and the disk was too small |
| `--rate 25000 --seconds 665 --outage 300` | **Missed.** 328 s behind at the thaw, and 403 s five minutes later. A recorder's memory stayed under 0.3 GB, and a settler's reached 2.0. The disk filled 35 s after the load, so the totals could not be checked |
| `--rate 25000 --seconds 375 --kill` | 21 s behind before the kill, and 99 s at worst. **Within 60 s again after 195 s,** and then 23 to 51 s. About 15,000 of 9.4 million were still unbilled when the run ended, 135 s after the load |
| `--rate 25000 --seconds 150 --resumes ANY_REPLY` | 55 s behind at worst, of which 30 s is the wait for a rival reply. **The study had not seen exact totals 150 s after the load.** A repeat saw them after 105 s |

- **At 50,000,** a shipment took 2 to 3 s, and the fullest recorder's backlog grew by 5 to 10 MB a second. 22,000 requests/s were billed. No settler or store server filled a core, but the machine was 85% busy.
- **After the outage,** the store took in little more than the new load, and 19,000 requests/s were billed. A settler's verdicts went to up to 1,350 pages a round, which took up to 15 s.
  By arithmetic, its quota accounts for about half of that. Archives grew to 9 GB, since they may drop nothing that is unsettled.
- **After the kill,** the new settler that we traced spent 55 s reading its 400 open pages back. The unbilled rest is a third of the hang-ups, which come due together a minute after the load.
  That rest was still shrinking 15 s before the end, so we think that the run was too short, but did not show it.
- **The last run crossed a full hour.** The study's running count then read only the export's first page, so it stood still at the first hour's 2.86 million, which overstates the lag. Its check of the totals did read every page.
  `studies.settling_model` is exact on such engines, also across an hour and two pages.

## Were the totals late, or wrong?

**We found no wrong bill, but we could not repeat either inexact ending, so their causes are not proven.** The study had three flaws, which are fixed:

- Its running count read one page of the export.
- It compares totals only once every player has sent its own, and it collected those until their queue seemed empty. That can happen while some wait to be sent. In a trial of the queue alone, one of five tries took three reports to collect 24 players.
- It printed one sentence for totals that were over or under, for an export that had failed, and for players that it had not heard from. It now says which, and by how much. It also compares the number of requests.

These are single live runs of the product at `3ad63c99`, on another machine of 32 cores. The large ones had 240 schedulers, and **the store's disks were in memory,** so their lag does not compare with the rows above.
The small ones had 18 schedulers and five cores. Reports are 15 s apart. To cross an hour, some runs changed its length in a copy of `records/usage.py`.

| Options | Requests | Exact after the load by |
|---|---|---|
| `--rate 25000 --seconds 150 --resumes ANY_REPLY`. 47 s behind at worst, with at most 1% steal | 3,749,960 | 105 s |
| `--rate 25000 --seconds 75 --kill`, with up to 8% steal. Hours were two minutes long, but its load crossed none | 1,874,920 | 105 s |
| `--rate 25000 --seconds 30 --resumes ANY_REPLY`, with hours of 10 s and an export of two pages. We played only replies under 20 s, with deadlines 30 s after the load | 749,960 | 60 s |
| `--rate 300 --seconds 130 --resumes ANY_REPLY --kill`, across hours of two minutes | 39,000 | 95 s |
| `--rate 300 --seconds 15 --resumes ANY_REPLY` | 4,500 | 90 s |
| `--rate 20 --seconds 10 --resumes ANY_REPLY` | 192 | 80 s |

Three reports found a difference, and in each no tenant was over. In the second run, 21 requests were missing 90 s after the load, and none 15 s later.

**Why we think that the earlier runs were stopped too soon.** Hang-ups come due 60 s after the load, and the longest captured reply lasts 88 s. So even a settler with no lag may need 90 s.
The earlier runs allowed 45 and 60 s beyond that, and their store shared one disk. The 15,000 that were unbilled after the kill are fewer than that run's 47,000 hang-ups, and were still falling.
A repeat of those two runs at their full length, on disks and with the default patience of 300 s, would settle it.

## The store's CPU, and its disk

One run of `studies.store_cost` at `eac35cfc` gave 0.60 of a core idle and 0.97 under load. Our time limit cut off its last line. At the usual 889 requests/s that is **1.09 ms a request, and the aim is 1.**

A request takes about 0.85 KB of the log, so twenty minutes of 22,000 requests/s are 22 GB. By arithmetic, a disk of 32 GiB then holds at most 8 GiB of live log and 8 of archive, while settlers keep up.
If they release nothing, it needs 27 to 29 GiB.

`python -m tools.audit.store` ran at `663cf525` until our limit of 15 minutes. 23 of its 26 clusters had finished, and none failed. The other three were stopped.

## What would help

Appending verdicts for several pages in one entry would shorten every round, but changes the stored format. Short of that, a settler could append without waiting for its round, and a recorder could tell a wait for its quota from a slow store.
