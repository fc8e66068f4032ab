# New: A damaged disk that was behind filled up as it copied beside an empty one

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** Three nodes had disks of 365 MiB and a full log. c was stopped while three quarters of the log turned over. One of its files was damaged, b was erased, and both were started.
c filled its disk and waited for room, and b waited for c to give back. Only a was open after 200 s. Writes went on, and no loss was seen.
Once, on a very busy machine, one damaged disk also filled when a peer was killed in the middle of its copy. That node restarted, made room, and was whole in 56 s.

**Cause.** By reading: a record that was set aside, and that the new copy will never have, goes only when a majority says that it was rightly dropped. `room.ask_dropped` asks only open peers, and b stays shut until c has given back.
A node whose disk is full asks nobody.

**Fix.** A peer that runs but is still shut is asked too. That alone would not do, since b is blank and knows only what it has copied from a.
So where every other peer says that its disk is blank, those that have a copy are believed without a majority, but only if each has seen the records go rightly, and holds a full log of later ones with no hole in it.
A disk that has lost records is not full. And once c has copied that log, it would not give back what came before it, so these are records that it deleted anyway, a little later.
A peer that is silent, or has yet to be compared, is still waited for, since [deleting too early has lost records](bug-new-a-log-was-deleted-before-it-was-copied.md).

**Test.** `tests/cluster/store/test_making_room.py::test_beside_a_blank_disk_only_what_a_full_log_has_pushed_out_goes`, and
`tests/cluster/store/test_making_room.py::test_it_goes_too_if_one_peer_stays_shut_until_this_node_has_given_back`.
By hand, the first case opened in 30 s, in 37 s if a was restarted too, and in 38 s if b was damaged and not erased. No disk filled, and every node had the newest log's worth of confirmed records.

**Cost.** If a is lost too before the copy ends, records that it had already dropped for room can no longer come back from c. A disk can still fill while a peer is away, and then waits for room or restarts.
