# New: Five store nodes stayed stuck after a wipe and a restart of all

**Status:** partly fixed

**Found by:** a developer, in one run of `test_a_stream_that_two_of_five_never_saw_survives_a_wipe_and_a_restart_of_all`

**How it showed.** Two nodes were open and one was blank. The other two waited "for a majority to commit to log" until the test gave up, after 120 s.

**Cause.** From the logs: each of the two was ahead of the other in some Raft group, and joined only there, so neither opened. Neither had joined the
group of the new stream, whose holders had opened before they could name it. That group needed a lent vote, which is given only once three nodes are open.

**Fix.** A waiting node remembers the groups that its peers named before they opened. So a slow one joins the same groups as a quick one would, by the
same rule. One that starts again after they have opened has still never heard of the stream.

**Test.** `tests/cluster/store/test_lending.py::test_a_slow_node_joins_a_group_that_its_peers_named_before_they_opened`. What is left is in
`test_one_of_five_can_go_on_though_two_vote_in_different_groups_and_a_stream_is_stranded`, which is expected to fail.

**Cost.** None.

**Known issue.** If two of five store nodes were away when a stream was made, all five then restart with one of the others' disks empty, and one of the two restarts again before the store is back, the store can wait for good, with nothing lost, so let every node catch up before you replace a disk.
