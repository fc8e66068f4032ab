# Deleting a table's `.damaged` file emptied later backups

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** The manual allows the deletion. The totals in that file were then in no later backup.

**Cause.** That file was the only sign that the range had to be copied again.

**Fix.** Holes are found from the files that remain, as for [a missing file](bug-missing-table-file-empties-backups.md). See [what
a copy holds](../what-a-copy-holds.md).

**Test.** `test_a_tables_file_that_has_gone_is_made_again` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** A table's `.damaged` file now stays until an operator deletes it.
