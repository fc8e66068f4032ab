# A second upgrade overlooks a killed scheduler

**Status:** open

**Found by:** a model that tested the fixes to the migration.

**How it showed.** 0.2.0 ran again on migrated disks, and its scheduler was killed with records that the store lacked. The
next `migrate` exited with 0, and they were not billed.

**Cause.** `migrate` returns before it reads the watermarks if no old stream has grown. Its note that a disk was read also
names the scheduler, and not its run.

**Fix.** None yet. `migrate --state` on that machine reads the disk.

**Test.** `test_a_scheduler_that_is_killed_after_a_migration_is_waited_for` in `tests/migrations/test_request_log.py`, which
is expected to fail.
