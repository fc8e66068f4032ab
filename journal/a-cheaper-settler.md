# A cheaper settler

**The problem.** A settler is one thread, and [four of them carried about 35,000 requests/s](records-under-overload.md#what-stands-in-the-way). The aim was half the time for each request, with no change of stored format.

**The aim is missed.** A settler now takes about two thirds of the time.

## Where the time goes

One settler read 240,000 played requests, 6,000 a second from 240 schedulers, out of a compressed log in memory. A quarter of its time went in filing facts, a tenth in decoding them, and no other step took over 6%.

**Wrong guess:** that decoding was the cost, so that a scanner in C would halve it. In a warm loop, a fact takes 0.83 µs to inflate and 0.66 to decode, which is 6 of a request's 78.
The settler waits for memory instead. It touches each request about ten times, seconds apart, and by then the request has left the caches. The hottest native functions were the allocator and the look-up of a string in a dictionary.

## What helped

CPU µs for each request, on Python 3.11. The rows of a column ran side by side, three times, on a machine that was fully busy. Totals were the same in all.

| | Engines that repeat themselves | Those that do not | Shipments of 10 s, as after an outage |
|---|--:|--:|--:|
| Before | 89, 77, 79 | 70, 91, 83 | 64, 63, 80 |
| Fewer objects, and fewer looks at each | 67, 67, 56 | | |
| And huge pages | 52, 52, 54 | 70, 67, 58 | |
| And no superseded facts | 55, 51, 46 | | 42, 49, 41 |

- **Fewer objects.** A request's facts are one string of bytes. A plain request's verdict is made while its receipt is at hand. An open request is on no agenda, and a contest is one entry in one table. These were not timed apart.
- **Huge pages.** Python's arenas are half a huge page, so they never got one. `native/arenas.c` cuts them from larger mappings. It is used only in the settlers' own process, and needs the kernel's setting `madvise` or `always`.
- **No superseded facts.** A recorder leaves out a first leg's open fact if the same shipment has a later one. That is an eighth of the facts in steady load, within the noise above. A backlog's compressed facts shrink by 23%.

Those runs made claims as structs. They are named tuples again, so that the stored schema is unchanged, which the profile puts at 1%.

Those runs also let a claim whose contest had ended stay behind an open one, which was **a mistake.** It reached the checkpoint, and a settler of `130ed6e0` took it for open.
After a roll back, a late earlier try then took the place of one that was billed already, and both were billed. Ended claims are now all removed, which takes 0.5 ms for 10,000 each time that the slowest trio has shipped more.

## What did not

Each ran three times beside the code above, and was within its noise of about 5%: inflating each entry just before it is decoded, encoding into one buffer, and huge pages for glibc's own heap.

We did not build these:

| Design | Why not |
|---|---|
| Workers that inflate and decode | That is a sixth of the time, and their results must be decoded again |
| Workers that hold the open requests | Over half of the time is spent after a request has ended |
| Threads that inflate | Each of some hundred entries a second would wait 5 ms for the interpreter's lock |
| Workers that each have some pages | Calls and credits span pages and follow the log's order, so each decision would need another process's state |

## What stands in the way

The profile is flat, and each step waits for memory. Twice the speed needs either the whole path of a plain request in C, with its own tables, or more partitions. More partitions are the simpler, but ids name their partitions, so they need an explicit step.

## Five minutes without the store

One run of `settling_afar` on four cores, at 3,000 requests/s with one trio in each region, which gives the busiest recorder about three quarters of its load at 25,000.
That recorder reached 1.3 GB on disk and 350 MB of memory. By arithmetic it needs 1.8 GB at 25,000, so the manifests' 5 GiB last for about 14 minutes.

After the thaw the cores were full, partly with other work, and nothing drained for 90 s. Usage was 41 s behind after 240 s, when the run reached its own limit, so it did not show exact totals.
That run came before [an unanswered append held back the next](the-stores-majority.md).

Two more runs had 2,000 requests/s on the same cores, and both ended with exact totals. After 120 s without the store, with that change, usage was 6 s behind 45 s after the thaw, and a recorder took 450 MB at most.
After a kill of every settler, usage was at most 17 s behind. Neither shows what happens at 25,000.

## At 50,000 requests/s

Three alternating runs of `88526b63` and `ebcf4e7b` on 32 cores, with `settling_afar --rate 50000 --seconds 60 --live-gib 4 --patience 75`. **Neither commit carried the load, and no run became exact.** The host was busy during the first pair.

| 75 s after the load | `88526b63` | `ebcf4e7b` |
|---|---|---|
| Billed, of about 2,984,000 | 17,544; 235,294; 323,351 | 393; 312,027; 237,583 |
| The fullest recorder, MB | 841; 419; 0 | 1,513; 1,360; 1,439 |

The played writers and the recorders filled the machine, and the settlers were mostly idle, so this does not measure the cheaper settler. **The newer commit looks worse before the settlers:** in the quiet pairs, its writers and recorders
used 17 and 20 cores at 30 s, against 13, and its recorders were still filling. Each commit captures and plays its own facts, so the difference may be the study's. We have not traced it. One run of the study also crashed on a stream with no leader.
