# Backups stopped after about 47 days

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** The backup tried again and again, and copied nothing.

**Cause.** All files were listed in one message, which passed 8 MiB.

**Fix.** A log's files are listed 4,096 at a time. See [what a copy holds](../what-a-copy-holds.md).

**Test.** `test_files_are_listed_in_pages_and_a_later_backup_parses_few` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** None.
