# A store that restored itself overlooked backups that an earlier release had made

**Status:** fixed. Only the second way below remains, since releases before 0.3.1 no longer run beside this one or after it, and the code for the other two is gone

**Found by:** a model that reviewed the fix of [L18](bug-l18-teacher-rolled-back.md)

**How it showed.** After its one whole disk was rolled back, a store founded a new one without waiting for its operator. Writes that only a backup had could then not be merged in.

**Cause.** It took the lack of the key `backed-up` for proof that there was no backup, and only this release's command wrote that key.

**Fix.** An earlier release can make a backup in three ways, and each now makes the store wait (`cluster/store/backup_notes.py`).

- Its command can ask this release's archiver, which then writes the key itself.
- It can have founded the store. This release says in the founding table's metadata that it notes backups, and a store without that never restores itself.
- The store can be rolled back to it for a while. A node then finds that release's `nats.conf` at its next start, marks its disk, and takes part in no merge until it has written the key.

**Test.** The cases of `test_a_store_that_may_have_been_backed_up_waits_for_that_backup` in `tests/cluster/store/test_merging.py`. They imitate what the earlier release leaves, and do not run it.

**Cost.** A store that has been upgraded waits for `store restore` after that fault, as it did before the upgrade. If every disk that the earlier release ran on during a rollback is erased or rolled back before this release starts on it, nothing shows that it ran.
