# New: A running node whose clock was ahead evicts its replacement

**Status:** fixed. [Uptimes decide](../two-nodes-of-one-name.md), and claims in the store order starts that are within 5 s of each other

**Found by:** an independent tester of the store, by reading

**How it showed.** In a test of two running nodes of one name, the first lists itself again, and the second exits, saying that a newer
node has taken its name.

**Cause.** Which is the newer goes by incarnation, which on another disk is the clock at the start. Handshakes have the same rule.

**Fix.** Before it starts, `lanternfall node` reads the store's record of its name, and takes a higher incarnation than that. Whoever is listed then started earlier, whatever its clock said.
A node that has just started is not yet listed (K36). So each start also claims its incarnation in the store, by compare-and-set (rule 5).

A node must also be able to start without the store, and it then has only its clock and its disk to choose by. It cannot choose again later: two nodes that each
rose above the other on meeting would evict whichever was seen first, which may be the replacement.

**Test.** `tests/cluster/test_without_up.py::test_a_replacement_evicts_a_running_node_of_its_name_whose_clock_was_ahead`. `test_each_start_is_newer_than_the_last_whatever_the_clocks_say` follows it.
`tests/runtime/test_close_starts.py` has the starts that are 3 s apart, for which a test had been loosened to 6 s (T13).

**Cost.** Each start reads the store twice and writes it once. That is waited for beside the fleet's description, for up to 5 s. Without the store, two starts within 5 s have no known order, and either node may be the one that stays.
