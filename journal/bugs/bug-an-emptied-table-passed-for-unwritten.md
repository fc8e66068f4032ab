# A disk that had lost its file of tenants restored with no error

**Found by** a model that tested restores.

**How it showed.** A lone store node stopped within a minute of a revocation, and its block of `tenants` was then missing or empty. `store restore` exited with 0, and the revoked key worked again.

**Cause.** A table with no readable record was taken for one that had never been written.

**Fix.** If no disk has a record of a table, and one's own archive does, the restore exits with 1 and says to check the keys.

**Test.** `tests/cluster/store/test_emptied_tables.py`.

**Left open.** A disk that loses only the last of several files, or a table's first writes before any is archived, still passes. One old backup with no manifest fails a restore whose other sources are sound, and the error now says to leave it out.
