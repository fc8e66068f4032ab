# New: A disk from before a restore joined with its own messages

**Status:** partly fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** The store was restored to Monday, and ran on past the length of Tuesday's logs. Then it started from cold with Tuesday's disk, a current one and an empty one, or with two of Tuesday's.
Or Tuesday's was vouched for, beside an open peer that had restarted since. That node kept 1,269 messages that differed from its peers'. When it led, 12 of 12 final completions were `unknown`,
and a replaced disk copied the wrong messages. If the restored store was still young, the same cold starts left some streams with no quorum for over 220 s.

**Cause.** By reading: a node is checked for another history only in the groups that commit without it. Where it is needed, NATS resets its Raft log, slowly, and fetches only messages past its last number.
`vouched` was checked only against Raft logs, which a peer compacts when it stops.

**Fix.** A node compares the dates of its last messages with its peers' before it takes the operator's word, and before it joins. Of two disks with different messages under one number, that of the earlier
era counts as damaged, and what it has is no sign of damage in the other. Left to try: disks that no longer share such a number, for which a node would have to remember where each era began.

**Test.** `tests/cluster/store/test_other_histories.py::test_a_later_backup_does_not_join_with_its_own_messages_beside_an_empty_disk` and `test_vouching_is_refused_though_the_open_peer_has_compacted_its_logs` show it, and `test_nor_if_only_a_table_differs_and_they_share_no_number_in_it` is expected to fail.
The tester's script passes, with no stall, in one run of each case.

**Cost.** Waiting nodes of different eras ask each other one more question. A node that starts while only some peers are open has them read their Raft logs once more.

**Known issue.** After the whole store has been restored, a disk or backup from before that can keep its own value of a setting, even with right clocks, if it is vouched for or starts beside an empty disk or another like it, and the writes by which the two histories could be told apart have since been replaced or dropped, so after a restore never start a node on a later backup: give it an empty disk.
