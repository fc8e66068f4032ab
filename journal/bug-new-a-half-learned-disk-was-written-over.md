# New: Restored peers wrote over the last copy, on a half-learned disk

**Status:** partly fixed

**Found by:** an independent tester of the operator's tools, by reading

**How it showed.** In a test, two nodes were restored from backups while the third, which had three later confirmed records, was half-learned.
The two elected a leader. If the third's log ended in many unconfirmed entries, it cut off the three records with them, and no disk had them any more.
If not, it kept them, gave none back, and never opened.

**Cause.** A half-learned disk was set aside only while no peer was open. The cut, which [an earlier fix](bug-new-a-deposed-leader-without-its-list-of-streams.md)
had brought to such disks, takes a later term for proof that an entry was never confirmed. That holds only if the peers have not gone back.

**Fix.** A half-learned disk is never cut. If an open peer has a later term in place of any of its entries, it is set aside, and gives back what the store lacks.

**Test.** `tests/cluster/store/test_lost_leaders.py::test_a_half_learned_disk_gives_back_what_restored_peers_have_written_over`.

**Cost.** A node that is restarted while it copies, and holds an entry of a deposed leader, copies everything again, and needs room for both copies.

**Known issue.** If the other store nodes are restored from backups older than the store's last elections while one node is still copying, writes that only
that node has may never be given back, and its copy then differs from theirs, so restore no disk while a node copies. The restored nodes use terms again, and only
a later term gives them away. The test's case `terms that are used again` shows it. Comparing where each term starts would catch more. Setting aside every
half-learned disk would catch all, but a node that kept restarting would fill its disk with copies.
