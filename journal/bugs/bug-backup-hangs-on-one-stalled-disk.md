# A backup hung on one node's stalled disk

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** One backup in three never ended.

**Cause.** It waited for a flush for as long as the archiver answered.

**Fix.** After 20 s it turns to the next archive, and that time counts against its patience. Every wait has a limit, and one
failure holds up nothing else.

**Test.** `test_a_backup_passes_over_an_archive_whose_disk_has_stalled` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** A backup fails if no archive can flush within 20 s in three tries.
