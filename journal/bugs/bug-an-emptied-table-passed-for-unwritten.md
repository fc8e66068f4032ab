# A disk that had lost its file of tenants restored with no error

**Found by** a model that tested restores.

**How it showed.** A lone store node stopped within a minute of a revocation, and its block of `tenants` was then missing or empty. `store restore` exited with 0, and the revoked key worked again.

**Cause.** A table with no readable record was taken for one that had never been written.

**Fix.** On a store of one node, each write to a tenant or to the settings is followed by a note of its revision in the usage table, before it is confirmed (`cluster/store/witness.py`). A disk whose key is older than its note is refused by the node, and fails a restore unless another source has that write. It now takes the loss of two files, in two tables. On a disk of 0.4.0, which has no notes, the restore fails if a table is empty and a source that is no later has writes to it. A first form asked only the disk's own archive, and a model that tested it passed an older backup instead.

**Test.** `tests/cluster/store/archive/test_lost_revocations.py` and `tests/cluster/store/test_emptied_tables.py`.

**Cost.** On a lone store, such a write takes one more read and one more write, and the usage table gains a key for each tenant. A store of three or five pays nothing, since its Raft log shows the loss.

**What failed.**

| Option | Why not |
|---|---|
| Compare the disk with its own archive | It misses a table's last minute, unless the whole table is gone. It stays for older disks |
| Read NATS's `index.db` | Not built. NATS writes it every two minutes and at an orderly stop, so a crash leaves none that is recent |
| One note for each table, with its last revision | Built first. It misses a lost file that is not the last |
| Keep the notes in `members` | The `publish` of 0.4.0 waits for ever if that table has a key that is no member's |
