# A restore hid the keys that a disk had lost

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** One usage total was damaged on the only disk left. The restore printed nothing, and 20 requests were never
billed.

**Cause.** Records that failed their checksums were passed over, and tables were not checked for gaps.

**Fix.** Every source says which revisions of a table it holds, and the restore prints those that none does. It also warns if
`usage` has fewer keys than a Raft snapshot counted. See [what a copy holds](../what-a-copy-holds.md).

**Test.** `test_a_restore_names_a_total_that_a_disk_has_spoiled` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** A damaged record that a later write had replaced is printed too, since its key cannot be read. The settlers then [count
the log again](bug-cut-backup-restores-short-bills.md).
