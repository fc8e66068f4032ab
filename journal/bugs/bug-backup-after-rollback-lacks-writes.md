# A backup after a rollback of every disk lacked the new writes

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** The backup exited with 0 and copied no new record. A restore then refused the place.

**Cause.** The backup compared ranges of numbers, and a store that has gone back uses its numbers again.

**Fix.** A backup and a mirror compare each stream's newest file at the place with the store. If one differs, they begin the
folder `STORE_ID.history-2`. A restore reads the latest history, and names the others. See [what a copy
holds](../what-a-copy-holds.md).

**Test.** `test_a_backup_and_a_bucket_keep_two_histories_apart` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** The new folder is a full copy. Records that every archive had dropped stay only in the earlier folder. A restore takes
them from there if both folders agree on the new one's first message, and otherwise prints them as missing.
