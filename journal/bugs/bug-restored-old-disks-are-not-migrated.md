# `up` did not migrate old disks that were restored

**Status:** fixed

**Found by:** a model that tested restores and migration on a live cluster.

**How it showed.** After a restore from a copy of 0.2.0's state, no old request was billed.

**Cause.** The mark of a finished migration lay in the state directory, which a restore leaves alone.

**Fix.** The mark lies on the store's disks.

**Test.** `test_up_migrates_a_store_that_was_restored_into_its_state_directory` in `tests/migrations/test_request_log.py`.
