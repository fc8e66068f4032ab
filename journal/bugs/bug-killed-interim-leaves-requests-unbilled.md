# Nobody saw to an interim scheduler's records

**Status:** fixed

**Found by:** a model that tested the operator's procedures.

**How it showed.** Streams that died with an interim were not final for six hours, though every node ran. By reading, the
facts that an interim left unsaved as it stopped were not shipped either.

**Cause.** Both are left to a scheduler's next run, and an interim has none.

**Fix.** An interim holds the lock of a folder on the disk of the scheduler that it relieves, and leaves its unsaved facts
there. That scheduler waits for the lock, which proves that the interim has ended. It then says so in the log, and ships the
folder.

**Test.** `test_a_scheduler_sees_to_the_records_of_its_interim` in `tests/records/test_departures.py`.
