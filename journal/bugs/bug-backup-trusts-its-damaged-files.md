# A backup trusted the damaged files at its place

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** A file there was emptied. Later backups exited with 0 and left it so.

**Cause.** The backup went by names.

**Fix.** A file counts only once it has been read through, and only while it keeps the fingerprint that it had then. See [what a
copy holds](../what-a-copy-holds.md).

**Test.** `test_a_backup_replaces_a_file_that_has_rotted_at_its_place` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** Each backup reads every byte of a directory. The first backup to an older place parses every file, and in a bucket
downloads it.
