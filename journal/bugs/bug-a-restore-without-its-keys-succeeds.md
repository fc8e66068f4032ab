# A restore that had lost a file of keys exited with 0

**Status:** fixed

**Found by:** a model's reading of [the fix for a bucket that refuses a file](bug-a-refused-restore-succeeds.md).

**How it showed.** A file of `control` was missing or corrupt. The command printed the gap and succeeded, so a script would start a store that takes revoked keys.

**Cause.** Only a file that was listed and could not be fetched failed the command.

**Fix.** Any gap in `control` fails it. All else is still restored, so an operator who has no other source can start the store.

**Cost.** A script stops if the only source is a disk whose `control` ends in a torn write, although that write may never have been confirmed.

**Test.** `test_a_restore_that_cannot_read_a_file_of_keys_fails`, in `tests/cluster/store/archive/test_restoring_a_bucket.py`.
