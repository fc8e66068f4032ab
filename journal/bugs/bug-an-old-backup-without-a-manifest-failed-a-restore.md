# One old backup with no manifest failed a sound restore

**Status:** fixed

**Found by:** a model that tested restores.

**How it showed.** The operator named a sound backup, the store's disk and an older backup that had lost its `manifest`. All was restored, but the command exited with 1 and asked for another source.

**Cause.** Any source that might lack its newest file of keys failed the command, however far the others went.

**Fix.** Such a source is excused if a sound one is as far in every stream, and further in `control`. Leases are renewed there all the time, so a later backup to that place would have added a file to it. To hide a revocation, the source would have to lose its manifest and all the newest files of that backup, which makes it an older backup.

**Test.** `tests/cluster/store/archive/test_restoring_a_bucket.py`.

**Cost.** None. The store's audit also went on after any restore that ended in doubt, so it could not have seen this. It now does so only for lost writes to keys, and only if no disk is whole.
