# Settling from the log

## The problem

A final answer used to be worked out by whichever scheduler was asked first, so a request that nobody looked up never had
one, and there was nothing to bill from. At 25,000 requests/s its records lasted 51 minutes. We wanted one verdict for every
request, and totals that count each exactly once through any fault, at 22,000 requests/s and 10,000 tenants.

Three things make that hard. A recorder that was down ships its facts again, perhaps days after their verdicts. A settler
that hears no reply cannot know whether its write landed. And a request can be pending for a day, which is far longer than
the live log lasts.

## Where a settler keeps its state

| Option | Why not |
|---|---|
| SQLite on the settler's disk, as first planned | No disk is trusted, so a successor must rebuild it from the log anyway. "Is this id settled?" needs 3.7 billion ids for 47 hours |
| A window of recent ids | A duplicate from outside the window is billed again |
| Compare-and-set on each page's verdicts, so that none is written twice | Once a page has left the live log its subject looks empty again, and a restored store has no subjects at all |
| A lease, with writes fenced by its term | Look-ups would have to know the order of terms. Fencing on one subject allows one write a round trip |
| **The log itself** | Chosen |

Only the last was built; the others were ruled out on paper. A page's two subjects say exactly which of its requests are
settled, so memory is only a cache of pages, and a checkpoint needs four numbers for each page that has a pending request.
A verdict counts when it is read back, and only if it is the first. After that no lease was needed: nodes divide the
partitions by the membership, and an overlap costs a few duplicate verdicts. Live, 75 s of kills, pauses and wipes made 20
among 1,003 requests, and a second run 5 among 962. In both, the exported totals equalled the sum of the final look-ups.

## Totals

The plan was to query the archive's Parquet files with DuckDB (0.05 to 0.25 s over 10 million rows). But such a query must
drop second verdicts, cannot see the last minute, and loses its answer when the archive makes room. Totals that are kept for
good were needed in any case, so they are all that there is, and DuckDB is not a dependency.

A key holds one hour of one partition for a sixteenth of the tenants, with the last sequence number that it includes. A key for each
tenant would be up to 40,000 writes a flush. A key for each day would re-encode 24 times as many rows. Live, over 10 million requests,
a tenant's day took 0.036 to 0.081 s (nine queries), and all 10,000 tenants' totals were exact.

## Waivers

My first version decided a waiver from the verdicts that had been read back. Two settlers, or one whose delayed write lands
late, can then bill different tries of one call. Now the first *completion* in the log claims the call, which every settler
sees alike. The price is small: if the claiming try later turns out cancelled, it is still the one that is billed.

The cap is in tokens, since a cap in requests lets cheap calls pay for dear repeats. It is a credit and not a rate, so it needs no
clock, and a small tenant does not get a fresh allowance every hour.

## Speed

All live, on three cores that the three store nodes, four settlers and the load generator shared.

| Run | Offered | Shipped | Settlers, µs a request | Store, µs | Largest settler |
|---|--:|--:|--:|--:|--:|
| 660,000 requests, no archivers yet | 22,000/s | 21,982/s | 70 | 58 | 189 MB |
| 10 million, no archivers, with other jobs on the cores | 22,000/s | 18,424/s | 67 | 53 | 243 MB |
| 1.3 million, with archivers | 22,000/s | 16,411/s | 67 | 93 | 226 MB |
| 1.6 million on engines that do not repeat, with archivers and other jobs | 16,000/s | 14,290/s | 93 | 108 | 343 MB |
| 480,000 of those, through a log of 128 MiB, so that pages came from the archive | 6,000/s | 5,999/s | 143 | 269 | 116 MB |

The shortfall is the three cores: generator, settlers and store together need about 195 µs a request, or 4.3 cores. In memory, the core alone
took 42 µs, of which `outcome` was nearly half. Not judging a lone `open` gave 22 µs in a second run, though the machine was also quieter,
and the live figure moved only from 70 to 67. The rest is zlib (11 µs) and the NATS client.

A verdict repeats its connections' last facts, so that it stands alone when the archive drops the facts before it. That costs 193 of
the 542 compressed bytes a request.

## What went wrong

- **A settler died silently after a hiccup of the store,** in 3 of 500 seeds of the fault campaign. Under Python 3.11, a `TaskGroup` whose child fails while its
  parent waits leaves the parent marked as cancelled, and our loops stop on that mark. It uses `gather` now, and a partition's task is restarted if it ends.
- **One run on engines that do not repeat never finished.** Either that fault struck, or the memory bound did: those requests wait 30 s more, and
  held an `open` and an `end` each, about 1.6 million units against a bound of one million. Pages are used in turn, so a cache a little too small
  reloads nearly all of them. A pending request now keeps only each connection's last fact, and the bound is two million. Beyond it a settler stays right, but gets much slower.
- **`final` came a second after the reply,** where the manual had promised it at once. Letting a look-up write the verdict itself would not do, since only
  the settler knows of waivers. So a look-up waits for a verdict that is due at once, until 3 s after the ending. Live, in three regions, such a look-up took 1.4 s at the
  median and 2.0 s at p90, and all 117 were final.
- **The membership alone was not enough.** A node that cannot reach the store stays listed by the peers that hear it, and would keep its partitions for ever.
  The next node in line now watches its checkpoints, and settles beside it for ten minutes if they stop.
- **A late resume could not find its completion in time.** Recorders forget what they have shipped, and a sure read of the log takes five or six round
  trips. Live, with no fault, 7 of 100 resumes at 1.8 s of a 3 s deadline timed out, all between the two farthest regions. A resume needs only to find the fact, so it now
  also reads the nearest replica directly, and none of 100 did.
- **Look-ups before the verdict are slow on busy cores.** Each is a chain of about ten round trips to the store. With a whole cluster and its clients on three cores, 17,000 look-ups
  took 0.02 s at the median but 4.3 s at p99, and one got `503`. Waiting for a verdict now asks only the nearest replica; that was not measured alone.
  A later run on a busier machine had 70 `503`s: a caller that gave up after 3 s cancelled the read that others were waiting behind. Shared reads now outlive their callers, and have 6 s.
  The one run since had none among 17,000, but its p99 was still 5 s.
- **`--from 20270108` was read as Unix seconds,** and silently gave all of history. Only 0 and ten digits are seconds now.
- **An outcome could show an earlier plan with the same pods.** Plans are now numbered, and an event id names its plan.

## What was given up

Tenants no longer have room of their own in the log. Bills come from the totals, which no tenant can push out, but a flood does shorten
everyone's look-ups. Partitions are fixed at four, since ids name them; more would need a second id format.
