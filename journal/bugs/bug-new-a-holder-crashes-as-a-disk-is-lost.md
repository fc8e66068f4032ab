# New: A crash of the peer that holds a copy can take a completion whose own disk is lost

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** In a test, a reply completed, and before its record was shipped its scheduler was lost for good and its
neighbour was killed. The neighbour came back on its own disk, without the completion.

**Cause.** A holder that can reach the store kept copies only in memory for 2 s, since the store nearly always has them by then.

**Fix.** A holder writes copies to a spare log as they come, and answers for a completion once it is synced. It removes a file when each copy in it is
stored, or adopted and synced. A new process ships whatever files it finds. No disk may stop a stream, so the holder waits at most 31 ms, and
after that not at all until its disk has caught up. In that time it is a copy in memory, as before, and as a scheduler's own record is on a stalled disk.

**Test.** In `tests/api/test_record_safety.py`: `test_a_completion_outlasts_its_schedulers_disk_and_a_crash_of_its_holder`,
`test_no_reply_is_seen_complete_before_its_holder_has_synced_it`, `test_a_holder_whose_disk_fails_still_answers`,
`test_a_holder_keeps_no_file_of_copies_that_the_store_has` and the one after it.

**Cost.** A scheduler also writes and syncs the records of each peer whose copies it holds, in files named `*.copies`, of at most 64 MiB together, and has three
more threads. An ending waits for the holder's sync as well as its own. After a restart the store gets a few seconds' copies twice.
