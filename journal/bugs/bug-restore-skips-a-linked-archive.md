# A restore skipped an archive behind a link

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** `DISK/archive` was a link to another volume. The restore printed no gap, and final requests had expired.

**Cause.** `rglob` follows no link, and a log's missing start passed for a drop.

**Fix.** Sources are walked through links. A broken link, an unreadable folder and a missing start are all printed. See [what a
copy holds](../what-a-copy-holds.md).

**Test.** `test_a_restore_follows_links_and_names_one_that_is_broken` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** None.
