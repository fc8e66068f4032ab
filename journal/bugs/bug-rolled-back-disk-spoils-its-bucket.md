# A store that was rolled back spoiled its bucket

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** Every upload succeeded, but a restore refused the bucket as disagreeing with itself.

**Cause.** The mirror went by names, and put a second history in the same folder.

**Fix.** It begins another folder, [as a backup does](bug-backup-after-rollback-lacks-writes.md).

**Test.** `test_a_backup_and_a_bucket_keep_two_histories_apart` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** A place that an earlier release has already mixed must still be sorted by hand.
