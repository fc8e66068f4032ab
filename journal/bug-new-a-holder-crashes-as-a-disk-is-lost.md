# New: A crash of the peer that holds a copy can take a completion whose own disk is lost

**Status:** open

**Found by:** an independent tester of the core

**How it showed.** In a test, a reply completed, and before its record was shipped its scheduler was lost for good and its
neighbour was killed. The neighbour came back on its own disk, without the completion.

**Cause.** A holder that can reach the store keeps copies only in memory for 2 s, since the store nearly always has them by then.

**Fix.** None yet. A second log for held copies, which the next process would ship, was written. It
changes the path of every record, and was not tested, so it was left out.

**Test.** `test_a_completion_outlasts_its_schedulers_disk_and_a_crash_of_its_holder`, in `tests/api/test_record_safety.py`, is
expected to fail.

**Cost.** None.

**Known issue.** A completed reply's record is lost if its scheduler loses its disk before shipping it (usually half a second), and every scheduler that holds a copy (one, in a fleet of one region) crashes within about 2 s of getting it.
