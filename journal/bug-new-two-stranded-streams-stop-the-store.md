# New: Two stranded streams stopped the store

**Status:** open

**Found by:** an independent tester of the fix for [a closed giver](bug-new-a-closed-giver-was-lent-no-vote.md)

**How it showed.** All three nodes were killed, and Raft logs were emptied so that one stream had a log on one node, and another on none. Only one node opened, and `publish` gave up after 165 s, 2 times of 2. It did so before that fix too. Three plain kills while streams were being made left at most one such stream, and recovered.

**Cause.** Each group wants every vote, and a different node is left out of each. A node lends only once most of its peers run, and neither runs until the other has lent.

**Fix.** None has been tried. Left to try: let a peer that has joined the stranded group and the list of streams count for that loan, and report its present logs.

**Test.** `tests/cluster/store/test_lending.py::test_one_of_two_nodes_lends_though_each_is_left_out_of_another_stranded_stream` is expected to fail. It shows the rule, and not the stall.

**Cost.** None.

**Known issue.** If all store nodes stop while two streams are being made, and a different node is left out of each, the store may not open again by itself; no record was lost, and the state has only been made by emptying Raft logs.
