# An aged store

**The problem.** Usage is kept for good, in a live table that gains 1,536 keys a day. [One message that listed them all](bugs/bug-no-store-node-restarts-after-seven-months.md) had stopped restarts after seven months, and no real node had run with more.

**The check.** `python -m tools.audit.store.aged` plants five years, or 2.8 million keys, through a restore. Its last hour has 10,000 tenants and 12 models. It then exports, restarts one node, rolls, restarts all, backs up, restores and exports again.
Its steps were run in turn on one store, with the changes made between them, and not yet in one go. The figures here are single runs of three nodes on a memory file system. They shared four saturated cores with other clusters, so each process had about half a core.

| What grew with age | Before | Change | After |
|---|---|---|---|
| A keeper's look, every second in a young store | 6 s of CPU, on its event loop. Keepers' round trips took up to 19 s, and one took its disk for stalled | The keys of a table's older files are merged once, and shared by later reads. Looks run in a thread | 0.02 s, or 0.1 with peers. Round trips took up to 8 s, which went in summaries |
| Writing a restore's keys | 16 at a time: five hours at 100 ms a round trip, by arithmetic | As many as the store confirms in half a second, up to 2,048 or 512 KiB | 10 minutes |
| `roll`'s limit of 180 s for a node | Two nodes took 168 and 152 s, and the third failed the roll. Most of that went in reading their disks | The limit begins once it has read that | Not run again at this age |
| NATS's collections, which go through every key | With a million keys, 600 MB of large writes and reads took 6.9 s of CPU, against 3.4 with none | Past 100,000 keys, Go's default lets the heap double, where we had allowed a quarter | 3.2 s, and 647 MB against 356 |
| An empty archive's first copy of the table | It did not end in any of three runs of several minutes, so no backup could be made. NATS goes through every key for each batch of 1,024, which took 0.4 s; any failed call began it all again; and no log was archived meanwhile | Batches are 16 times as large, a call is tried four times, and logs that press are copied between batches | 9 minutes, of which 4 were CPU. A backup then took 8 s, and its restore 93 s, with every key |
| A start's two passes in Python, or three on a lone node | 15 to 21 µs of CPU for each key | What a full file holds is noted beside it, and counts while the file's CRC is the same (`block_notes.py`) | 1.8 µs, or 3.5 on a lone node, with 300,000 keys. The notes take a sixth of the table's size |
| That first copy, again | 9 minutes | A large table's full files are read from the node's own disk, and only the rest through NATS | Not run again at this age |
| A list of keys | Cut at 100,000 without a word | It is read in pages | |
| A scheduler's question whether there is any tenant | It listed them all | It asks for their count | |

The whole check has since passed in one go with 200 days, or 307,000 keys, on three crowded cores. One node restarted in 12 s, all in 27, and a backup took 4.

**Wrong guesses.** We took the empty commit before each read for NATS's cost, but it takes 1 to 3 ms at any age. Shortcuts in the parser of records gained nothing that we could measure, and were taken out.

## What still grows

- **NATS reads every key twice at a start,** and the first start after an upgrade has no notes yet. The other nodes serve meanwhile, but a cold start waits for it.
- **Memory.** A keeper and an archiver had about 1 GB each, and NATS 0.3 GB before the last change. The chart allows 4 GiB.
- **An empty archive's first copy** holds the whole table, and its process grew to 2.2 GB. If all archives are empty, as after a restore, a backup fails until one has finished.
- **Keepers' summaries** take seconds of CPU, so peers are compared only every minute or two, and a keeper may warn of a slow round trip that is only that.
- **Full hours.** If every tenant used every model in every hour, five years would be about 100 GB, which each start would read. That was not run.

All of these go only if old totals leave the live table for the archive. That changes a stored format, so it was not done in a round of fixes.
