# A second upgrade overlooked a killed scheduler

**Status:** fixed

**Found by:** a model that tested the fixes to the migration.

**How it showed.** 0.2.0 ran again on migrated disks, and its scheduler was killed with records that the store lacked. The
next `migrate` exited with 0, and they were not billed.

**Cause.** `migrate` returned before it read the watermarks if no old stream had grown. Its note that a disk was read also
named the scheduler, and not its run.

**Fix.** A command checks what it claims. It always reads the watermarks, and a note names the watermark that it was made for.
An earlier release's note names no run, and is still believed. Reading for the same mistake showed two more, with two runs at
once. One could mark the work done while another had shipped leftovers and died, so growth of that stream now counts too. Two
on one machine could move files from under each other, so they take turns by a lock.

**Test.** `test_a_scheduler_that_is_killed_after_a_migration_is_waited_for` and `test_two_runs_on_one_machine_take_turns` in
`tests/migrations/test_request_log.py`.
