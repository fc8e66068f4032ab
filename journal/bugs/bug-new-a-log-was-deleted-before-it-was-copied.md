# New: A damaged store node deleted its log before it had copied it

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** One disk had a flipped bit, and both others were erased while it copied them. 18 of 18 final completions became `unknown`, and about four fifths of the log was gone.

**Cause.** [To make room for the copy](bug-new-a-second-copy-filled-the-disk.md), it deleted at once what its peers held, however much room there was.

**Fix.** Setting aside deletes nothing. A disk with room for two copies keeps both. On a smaller one an old record goes only when the new copy on the same disk has it, under the same
number and date, synced, and within its Raft snapshot; or when a majority, or [every node that is not blank](bug-new-a-small-disk-fills-beside-an-empty-one.md), has rightly dropped it for room (`cluster/store/room.py`). If the teachers are then lost, the two parts are given back as one log.
Waiting for room would have been simpler, but a disk of the documented size [would wait for good](bug-new-a-second-copy-filled-the-disk.md).

**Test.** `tests/cluster/store/test_giving_back.py::test_a_small_disk_loses_nothing_if_its_teachers_are_erased_before_it_copies`, and `tests/cluster/store/test_making_room.py`.
By hand, on a disk of 361 MiB: both peers were erased when 91 of 205 MiB had been copied, and all 52,380 records came back. A full log was copied too, also with three kills on the way, and with an old copy that was 150 MiB behind.

**Cost.** A small disk reads both copies once more and rewrites some files, and its server is paused for that while under 32 MiB is free, so it copies more slowly. What the new copy never has, such as another history, still needs room beside it.
So does a whole stream while it is given back to erased peers: a disk that fills then waits for room, and loses nothing.
