# Archiving the store

All figures are live, on three cores of an AMD EPYC that other work shared a machine with, over loopback.

## The problem

The request log lived only in NATS, and dropped its oldest records when it was full. At 25,000 requests/s that was after
51 minutes, and a request may stay unsettled for a day. There was no backup but copying a disk, and a copied disk that came
back could outvote the store. Five mechanisms tried to repair that by themselves, and each had known issues of its own.

## Who may delete from the live log

| Option | |
|---|---|
| `discard: old`, as before | NATS deletes without asking. Stopped archivers lose records silently |
| `discard: old`, and writers hold back while the archives lag | Every writer must poll, and the rule holds only if all of them do so in time |
| `discard: old`, and an archiver switches to `new` when it lags | An archiver that is dead switches nothing |
| **`discard: new`, and archivers purge what two of them have** | Chosen. Every failure ends in a refused write, which recorders already wait out |

The options that lost were argued and not built. The choice has one cost. A replica whose log has lost its start counts as
damaged unless the log is full, and a purged log is not. So archivers never purge below half of the limit, and a log counts
as possibly full from there. They purge at three quarters, a whole file at a time, which is why a file is at most a
sixteenth of its log.

## A restore replays nothing

The first plan was to write every message to the new store under its old number. NATS can only append, so that takes as long
as writing did (14 to 16 s a million records here, making them included), cannot keep a gap, and cannot work for an archive
that is larger than the live log.

Readers must join the archive and the live log anyway. So a restore only merges its sources into a new archive, and the new
streams begin far above the old numbers. The jump is marked as lost. That one marker tells a settler that the tail may be
missing, and no number is used twice, so an old receipt cannot match a new message. A million records take 2.1 to 2.4 s, and
six million 10.9 s, with the start of Python. Founding the store takes longer than that: 8 to 14 s.

A restore works offline, on one empty disk. Restoring into a running store would have let settlers start on empty tables.

## Tables

A settler's checkpoint is in a table, and says how far it has read its log. A copy whose table is ahead of its log would be
wrong, so tables are read first and written last, in the archive, the bucket and a backup alike.

Whole snapshots were the plan. Usage totals are kept for good, so that would copy gigabytes each minute. A table is now copied
by revision, and a file is deleted when the index shows that later files have all of its keys. That cannot see a key expire,
so the two small tables whose keys can expire are still copied whole.

## What a test found

- **Page checksums do not cover a Parquet file's footer.** We flipped one bit in each byte of a small file. At byte 479 the
  subjects came back as bytes instead of strings, with no error. The row groups' statistics, by which a look-up skipped them,
  were as unprotected. The schema is now compared, and the row groups' bounds are in our own metadata, under a checksum.
- **An archiver that a purge overtook fetched one file for each message.** The path was written for a single garbled message.
  In the first run with faults, a node with an erased disk had not finished a flush after 180 s. We did not establish whether
  that or a lost request was the cause, since the caller waited in silence for either. Both are fixed: the archiver fetches the
  whole purged range, and a caller polls its flush every 2 s.
- With those fixes, 6 million records went through a live log of 128 MiB while nodes were killed, erased and frozen and
  archivers killed, eight times in all. Every confirmed message was read back, before and after a backup and a restore. Two
  runs were made, and both passed.

## Cost

An archiver takes 2.4 to 2.9 s of CPU for a million records, 19,000 messages and 95 MB, its imports included. The target's
22,000 requests/s make 44,000 records/s and their verdicts, so about a fifth of a core. We did not tune it further.

It is forked from the store node as the keeper is, and imports pyarrow once its server answers, which takes 0.1 s and 38 MB.
At first it put that off until its first file, and a test of flat memory rightly saw the step. With that first version, `up`
on two cores took 7.8, 8.0 and 14.4 s, against 8.3, 8.5 and 11.4 s with no archivers, run alternately. The store's elections
hide any difference. The three idle archivers cost 0.02 to 0.14 of a core, since each look confirmed every log's leader with a
write. A look now confirms only a log that it must act on. We did not measure that again.

It is a grandchild of the server, under a parent that only starts it again. The keeper's death ends the server, which is right
for a guard. But a file that crashed pyarrow would then have taken the node down at every start.

## Not done

- No real bucket was tried, only a mock of S3, and no archive above 575 MB.
- No metric shows an archiver's lag or a failing upload. Its log does, and a stopped archive shows as recorders' backlog.
- `store backup` fetches through one connection, and is paced only by its round trips of 1 MiB.
- A restore holds the tables in memory.
- Files are never merged. A quiet store writes one small file a minute for each log that changed.
