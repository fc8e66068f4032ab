# New: A damaged store node deleted its log before it had copied it

**Status:** partly fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** One disk had a flipped bit, and both others were erased while it copied them. 18 of 18 final completions became `unknown`, and about four fifths of the log was gone.

**Cause.** [To make room for the copy](bug-new-a-second-copy-filled-the-disk.md), it deleted at once what its peers held, however much room there was.

**Fix.** It keeps everything if the disk has room for a second copy. Left to try on a smaller disk: delete each old file only as the copy passes it.

**Test.** `tests/cluster/store/test_giving_back.py::test_a_disk_needs_no_room_for_a_second_copy_of_what_its_peers_have`. `test_a_small_disk_loses_nothing_if_its_teachers_are_erased_before_it_copies` is expected to fail.

**Cost.** Two copies are on the disk until the new one is whole.

**Known issue.** A store node that must copy its data again, and has no room for two copies, first deletes the records that its peers hold, which are lost if their disks are lost too before the copy ends, so give each store disk room for twice its data.
