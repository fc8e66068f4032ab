# New: A running node whose clock was ahead evicts its replacement

**Status:** open

**Found by:** an independent tester of the store, by reading

**How it showed.** In a test of two running nodes of one name, the first lists itself again, and the second exits, saying that a newer
node has taken its name.

**Cause.** Which is the newer goes by incarnation, which on another disk is the clock at the start. Handshakes have the same rule.

**Fix.** None. The first cannot simply give way to whoever joins later: that may be an older node, back from a partition, and peers would
still tell the second to exit. A node would have to take its incarnation from the store, but it must be able to start without the store.

**Test.** `tests/runtime/test_membership.py::test_a_running_node_whose_clock_was_ahead_does_not_evict_its_replacement`, expected to fail.

**Cost.** None.

**Known issue.** If a node is started while another of its name still runs, and that one's clock was ahead by more than the time between their starts, the new one exits instead of the old, so stop a node before you start its replacement.
