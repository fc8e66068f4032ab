# New: A replacement that began its copy again filled its disk

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** A node was killed two thirds through copying a full log, and the others held an election. It set that copy aside, began another, and waited for room for good.

**Cause.** What is set aside was deleted only after a whole new copy had been made, and a disk of the documented size has no room for both. So it was with a damaged disk.

**Fix.** A node with no room for both deletes the old records as the new copy passes them. At first it deleted at once what its peers held, which [could lose them](bug-new-a-log-was-deleted-before-it-was-copied.md).

**Test.** `tests/cluster/store/test_making_room.py`.

**Cost.** It reads its disk once more. A log that the store does not have is still kept whole, and needs room.
