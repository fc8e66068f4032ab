# New: A damaged disk that was behind filled up as it copied beside an empty one

**Status:** open

**Found by:** an independent tester of the store's fixes

**How it showed.** Three nodes had disks of 365 MiB and a full log. c was stopped while three quarters of the log turned over. One of its files was damaged, b was erased, and both were started.
c filled its disk and waited for room, and b waited for c to give back. Only a was open after 200 s. Writes went on, and no loss was seen.
Once, on a very busy machine, one damaged disk also filled when a peer was killed in the middle of its copy. That node restarted, made room, and was whole in 56 s.

**Cause.** By reading: a record that was set aside, and that the new copy will never have, goes only when a majority says that it was rightly dropped. `room.ask_dropped` asks only open peers, and b stays shut until c has given back.
A node whose disk is full asks nobody.

**Fix.** None was tried. To take a's word alone would delete records on the evidence of one disk, and b knows only what it has copied from a. Waiting for room loses nothing, and [deleting too early has](bug-new-a-log-was-deleted-before-it-was-copied.md).

**Test.** `tests/cluster/store/test_making_room.py::test_it_goes_too_if_one_peer_stays_shut_until_this_node_has_given_back` is expected to fail.

**Cost.** None.

**Known issue.** A damaged store disk that is far behind, and has no room for two copies of the log, can fill up if another node is empty or damaged at the same time, and both then stay shut until it is given room, so give store disks twice the documented size.
