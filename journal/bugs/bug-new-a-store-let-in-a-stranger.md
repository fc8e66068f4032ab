# New: A store let in a node with another name, count or address

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** A dead node's replacement was started under another `--name`, or at an address that sorts last, or two nodes were added to a store of three.
`status` showed all well. The next restart of a sound node then waited for ever, or stopped all writes.

**Cause.** NATS takes any server that it meets for one more voter, for good, and gives it no copy of any stream. And of each pair only
the earlier dials, so a new last address was dialled by nobody. Nothing compared what the operator had typed with what the store was.

**Fix.** Each node tells its list of addresses and its voters. `lanternfall store`, if its own disk does not list its name, asks most of
its peers before it starts a server that can reach them. It exits with one line if their count differs, if they have all their voters and it is
not one, or if a peer that would have to dial it lacks its address. Peers of 0.2.0 say nothing, so they refuse nobody. A store that has already let in a stranger is not repaired.

**Test.** `tests/cluster/store/test_roster.py`.

**Cost.** A node on a new disk asks each peer one more question. A change of address stops writes while the other nodes restart with the new list.
