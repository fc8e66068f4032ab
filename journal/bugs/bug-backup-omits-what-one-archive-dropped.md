# A backup lacked what one archive had dropped

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** One backup in three lacked older records that two archives had, and the restore printed no gap.

**Cause.** A `.dropped` range counted as whole.

**Fix.** A backup asks each archive in turn for what the place still lacks, and prints what none has. A restore prints a log's
missing start too. See [what a copy holds](../what-a-copy-holds.md).

**Test.** `test_what_any_archive_has_is_read_and_backed_up` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** Once all archives have dropped something that a place lacks, each backup there asks all of them.
