# New: Five store nodes stayed stuck after a wipe and a restart of all

**Status:** open

**Found by:** a developer, in one run of `test_a_stream_that_two_of_five_never_saw_survives_a_wipe_and_a_restart_of_all`

**How it showed.** Two nodes were open and one was blank. The other two waited "for a majority to commit to log" until the test gave up, after 120 s.

**Cause.** From the logs: each of the two was ahead of the other in some Raft group, and joined only there, so neither opened. Neither had joined the
group of the new stream, whose holders had opened before they could name it. That group needed a lent vote, which is given only once three nodes are open.

**Fix.** None has been tried.

**Test.** `tests/cluster/store/test_lending.py::test_one_of_five_can_go_on_though_two_vote_in_different_groups_and_a_stream_is_stranded` has that state.

**Cost.** None.

**Known issue.** If two of five store nodes were away when a stream was made, and all five then restart with one of the others' disks empty, the store can wait for good, with nothing lost, so let every node catch up before you replace a disk.
