# New: Five store nodes stayed stuck after a wipe and a restart of all

**Status:** fixed

**Found by:** a developer, in one run of `test_a_stream_that_two_of_five_never_saw_survives_a_wipe_and_a_restart_of_all`

**How it showed.** Two nodes were open and one was blank. The other two waited "for a majority to commit to log" until the test gave up, after 120 s.

**Cause.** From the logs: each of the two was ahead of the other in some Raft group, and joined only there, so neither opened. Neither had joined the
group of the new stream, whose holders had opened before they could name it. That group needed a lent vote, which is given only once three nodes are open.

**Fix.** A waiting node remembers the groups that its peers named before they opened. So a slow one joins the same groups as a quick one would, by the
same rule. One that started after they had opened asks their keepers, for as long as too few are open for a lender. It then joins that group if it is
its turn, opens without waiting for a commit there, and so makes the third.

**Test.** `tests/cluster/store/test_lending.py::test_a_slow_node_joins_a_group_that_its_peers_named_before_they_opened`, and the test after it. Their peers are stand-ins.

**Cost.** While a minority is open, a node that waits asks those for their logs every 3 s.
