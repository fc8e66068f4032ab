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

## Details of archives and restores

A process beside each store node writes `DISK/archive/STORE_ID/STREAM/FIRST-LAST.parquet` at least once a minute. `DISK` is the node's
`--state`, or `DIR/disks/NAME` under `up`. A request can be looked up for as long as an archive has it.

- Nothing leaves the store's log until two archives have it. If archiving stops, the log fills, and recorders keep the records.
- An archive drops only settled requests, oldest first, when it passes `--archive-gib` (a quarter of its disk) or less than 1 GiB is
  free. Usage totals are never dropped. Allow about 400 bytes for each request's facts, and room for its verdict.
- An archive reads each of its files at least once a day, and fetches missing or damaged ones from a peer. A bad file becomes
  `NAME.damaged`, and may be deleted. If no node has some messages, an empty `FIRST-LAST.lost` stands for them, and the requests
  concerned settle as in doubt.
- A node with peers fails `/healthz` while its archive lacks anything that has left the store's log.

With `lanternfall store --archive URL`, each file is also uploaded, to `s3://`, `gs://`, `az://` or a directory. Credentials come
from the cloud's usual variables or the machine's role, and must allow list, read, write and delete. Keep the bucket private: it has
the hashes of keys, though no prompt or reply. Only a mock of S3 has been tested.

- A node uploads again any of its files that the bucket loses, and drops only files that the bucket has.
- To limit the bucket's size, give the prefix `STORE_ID/records-` a lifecycle rule. Give other streams none, not even for cold storage,
  since their old files may have current keys.
- `lanternfall_store_upload_age_seconds` says how long ago the bucket last had everything, and `DISK/archive.log` says what failed.

    lanternfall store backup /mnt/backups

The place is a directory or a bucket. The backup has every write that was confirmed when the command began, and needs a majority of
the store. If the archives have dropped or lost records that the place lacks, it prints their numbers. If it cannot finish, it exits
with 1.

A later backup to the same place copies only what is new, missing or damaged there. To find that out, it reads every byte of a
directory, and compares the ETags of a bucket. If all of the store's disks have been rolled back, backups and uploads go on in a new
folder, `STORE_ID.history-2`. To restore the writes that the rollback undid, name the earlier folder instead.

Keys, tenants, usage totals and unsettled records are restored first. Settled records follow, newest first, until they fill a quarter
of the disk, or the `--archive-gib` that you give both to this command and to the nodes. Room is also kept for the live log. The command prints
what it has `Left in the sources`. Those requests stay in the totals and are never billed again, and a look-up says `request_expired`.
If some totals are lost, it also reads all the records that it leaves, to count them again.

No unusable file stops a restore, whether it is damaged, gone, denied, in cold storage or not ours. After 100 such files of settled
records in a row, the older ones are left. Each range that no source has is printed, with what it costs. A request that was open during one
may settle as in doubt, and one that came after the sources' last write is in no total. If a bucket fails or stays silent for a file with
keys or unsettled records, the rest is restored and the command exits with 1. You may run it again until you start the store.

`python -m lanternfall_lab.studies.archiving --records 1000000`, live with three store nodes on three cores of an AMD EPYC, three
runs. The largest archive that has been tried is 575 MB.

| A million records (96 MB) | |
|---|---|
| Archiving, at each node | 2.4 to 2.9 s of CPU, in about 300 MB of memory |
| `store backup`; `store restore` | 2.1 to 2.8 s; 2.1 to 2.4 s |
| From starting the new store to its first answer | 8 to 14 s |

## Copies that have no manifest

Copies from
before `replaces` and `manifest` existed restore whole, but cannot show that a table's file or a stream's last files were deleted.
