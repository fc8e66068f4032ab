# A missing file of a table emptied later backups

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** A node lost one archived file of `usage`. Backups from it exited with 0, and restored 0 of 50 billed requests.

**Cause.** Holes between a table's files were normal, so only a `.damaged` file showed a loss.

**Fix.** Each file lists the ranges of the files that it replaces, so any other hole is a loss. The table is copied again from its
first hole. See [what a copy holds](../what-a-copy-holds.md).

**Test.** `test_a_tables_file_that_has_gone_is_made_again` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** The archiver keeps the names of a table's keys in memory, and copies `usage` once more after the upgrade.
