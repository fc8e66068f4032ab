# New: A running node whose clock was ahead evicts its replacement

**Status:** partly fixed. [Uptimes now decide](../two-nodes-of-one-name.md), except between starts within 5 s of each other (`tests/runtime/test_close_starts.py`)

**Found by:** an independent tester of the store, by reading

**How it showed.** In a test of two running nodes of one name, the first lists itself again, and the second exits, saying that a newer
node has taken its name.

**Cause.** Which is the newer goes by incarnation, which on another disk is the clock at the start. Handshakes have the same rule.

**Fix.** Before it starts, `lanternfall node` reads the store's record of its name, and takes a higher incarnation than that. Whoever is listed then started earlier, whatever its clock said.
A tester of this fix found that two starts which read one record took the same incarnation, so that neither exited. Each now adds its millisecond of the hour
(`test_two_starts_that_read_one_record_from_a_fast_clock_differ_and_the_later_is_the_newer`); across the turn of an hour, the earlier counts as the newer.

A node must also be able to start without the store, and it then has only its clock and its disk to choose by. It cannot choose again later: two nodes that each
rose above the other on meeting would evict whichever was seen first, which may be the replacement.

**Test.** `tests/cluster/test_without_up.py::test_a_replacement_evicts_a_running_node_of_its_name_whose_clock_was_ahead`. For a replacement that has not read the record,
`tests/runtime/test_membership.py::test_a_running_node_whose_clock_was_ahead_does_not_evict_its_replacement` is expected to fail.

**Cost.** One more connection to the store, and one read, at each start. It is waited for beside the fleet's description, for up to 5 s.

**Known issue.** If a node is started while another of its name still runs and the store is away or does not list that one, and that one's clock was ahead by more than the time between their starts, the new one exits instead of the old, so stop a node before you start its replacement.
