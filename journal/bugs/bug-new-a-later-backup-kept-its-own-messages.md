# New: A disk from before a restore joined with its own messages

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** The store was restored to Monday, and ran on past the length of Tuesday's logs. Then it started from cold with Tuesday's disk, a current one and an empty one, or with two of Tuesday's.
Or Tuesday's was vouched for, beside an open peer that had restarted since. That node kept 1,269 messages that differed from its peers'. When it led, 12 of 12 final completions were `unknown`,
and a replaced disk copied the wrong messages. If the restored store was still young, the same cold starts left some streams with no quorum for over 220 s.

**Cause.** By reading: a node is checked for another history only in the groups that commit without it. Where it is needed, NATS resets its Raft log, slowly, and fetches only messages past its last number.
`vouched` was checked only against Raft logs, which a peer compacts when it stops.

**Fix.** A node compares the dates of its last messages with its peers' before it takes the operator's word, and before it joins. Of two disks with different messages under one number, that of the earlier
era counts as damaged, and what it has is no sign of damage in the other.

That left disks which no longer share such a number. So whenever an era begins, at a cold start or on the operator's word, a node notes the furthest that any Raft log then went (`cluster/store/eras.py`).
A disk of an earlier era that goes further is of a history that was left, whatever has been compacted or replaced since. Nodes get the notes that they lack from each other, so those outlast a replaced disk.
The latest 1,000 are kept. Dates still count, for a node that has yet to get a note.

**Test.** In `tests/cluster/store/test_other_histories.py`, `test_a_later_backup_does_not_join_with_its_own_messages_beside_an_empty_disk`, `test_vouching_is_refused_though_the_open_peer_has_compacted_its_logs`
and `test_nor_is_it_then_vouched_for`. `test_nor_if_only_a_table_differs_and_they_share_no_number_in_it` now gives the restored disk the note that a real one has.

**Cost.** Waiting nodes of different eras ask each other one more question. A node that starts beside open peers has them read their Raft logs once more. Each disk has a new file, `eras`.
A disk that was away when an era began, and had writes that no other had, is now copied again and cannot be vouched for, though the store was never restored. What only it had is given back.
