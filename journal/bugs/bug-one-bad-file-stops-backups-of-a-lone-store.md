# One bad file stopped every backup of a lone store

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** Each backup exited with 1 and named no file, though the live log had every message.

**Cause.** The archiver never heard of the damage that a backup found.

**Fix.** The backup has the archiver check that file, which is then copied again. A failure names the file. See [what a copy
holds](../what-a-copy-holds.md).

**Test.** `test_a_backup_has_the_archives_mend_the_damage_that_it_meets` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** None.
