# What a copy holds

**Problem.** Twelve ways to lose data had one cause. Health, look-ups, backups, the bucket and restores each decided for
themselves what a copy held, mostly from the names of its files, and took missing evidence for agreement.

**The rule.** A copy holds the numbers that its sound files account for (`cluster/store/archive/holdings.py`). What it lacks is
the difference of two sets of ranges, and is either fetched or printed.

## Tables

A table's replaced files are deleted, so its holes meant nothing. We weighed these, and built only the last.

| Option | Why not |
|---|---|
| Copy the whole table each minute | `usage` grows for ever, so the work would be quadratic |
| Merge files so that they stay contiguous | Large tables would be read again, and uploaded again, over and over |
| Put a digest of all keys in the newest file | It shows a loss, but cannot name it |
| **Each file lists the ranges that it replaces** | |

Those ranges merge, so they stay few, and logs and tables then share one test. An earlier release ignores the field. No file can
show that later ones have gone, so a `manifest` is written before the files, and a copy that is cut short says what it lacks.

## Knowing a place's content

Parsing a small file takes about 0.27 ms, which is 44 s for the files of four weeks. Four threads made that 2.5 times slower. So
each file is parsed once, and a receipt ties the result to a fingerprint: a hash of the bytes in a directory, or the ETag in a
bucket. Sizes and dates would be cheaper for a directory, but a disk can spoil a file and change neither.

## Two histories at one place

Refusing the place would stop a mirror for good. Moving the forked files aside would alter the only copy of the history that was
left, which an operator who rolled back by mistake needs. So a new history gets a new folder.

## The check

`tests/cluster/store/archive/test_random_faults.py` spoils archives, a backup and a bucket at random, and compares each restore
with all that was written. It runs three archivers on one NATS server, so it does not test replication. `STORE_FAULT_SEEDS` sets
how many seeds it tries. Forty passed. At `4dbbd817`, without its call to the mirror's audit, six of six failed.
