# New: A replacement that began its copy again filled its disk

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** A node was killed two thirds through copying a full log, and the others held an election. It set that copy aside, began another, and waited for room for good.

**Cause.** What is set aside was deleted only after a whole new copy had been made, and a disk of the documented size has no room for both. So it was with a damaged disk.

**Fix.** As it sets data aside, a node with no room for both deletes each file of the log but the last, if a majority of the store is open, has no hole, and has its last message with the same date.

**Test.** `tests/cluster/store/test_giving_back.py::test_a_disk_needs_no_room_for_a_second_copy_of_what_its_peers_have`.

**Cost.** It reads its disk once more. A log that no majority holds is still kept whole, and needs room. On a disk with no room for two, what was deleted is lost if the peers' disks are then lost too, before the copy ends. An independent tester of the fix showed that, when it was done however much room there was.
