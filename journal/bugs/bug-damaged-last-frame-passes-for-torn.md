# A bad byte in a recorder's last frame passed for a torn write

**Status:** fixed

**Found by:** a test that was written for [an older case](../older-cases-still-covered.md).

**How it showed.** A confirmed resume was lost from the disks, and a view of its request was still called complete.

**Cause.** Whatever followed a file's last intact frame was taken for a write that a crash had cut short, and so for one that nobody had been told of.

**Fix.** Missing evidence is not agreement. A last frame that has its full length and a wrong checksum counts as a loss, so the recorder no longer speaks for that time.

**Test.** `test_one_bad_byte_costs_only_its_own_batch` in `tests/records/test_unseen_resumes.py`.

**Cost.** A power cut that leaves a frame at its full length, with part of it unwritten, now counts as a lost disk. Damage that raises the last frame's own
length field still looks like a torn write.
