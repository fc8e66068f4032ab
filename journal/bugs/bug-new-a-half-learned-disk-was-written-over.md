# New: Restored peers wrote over the last copy, on a half-learned disk

**Status:** fixed

**Found by:** an independent tester of the operator's tools, by reading

**How it showed.** In a test, two nodes were restored from backups while the third, which had three later confirmed records, was half-learned.
The two elected a leader. If the third's log ended in many unconfirmed entries, it cut off the three records with them, and no disk had them any more.
If not, it kept them, gave none back, and never opened. After a first fix, the same happened if the backups were older than the store's last elections.

**Cause.** A half-learned disk was set aside only while no peer was open. The cut, which [an earlier fix](bug-new-a-deposed-leader-without-its-list-of-streams.md)
had brought to such disks, takes a later term for proof that an entry was never confirmed. That holds only if the peers have not gone back.
And restored nodes used terms again, so that different logs looked alike.

**Fix.** A node that goes before a half-learned one has heard that one's terms, and first moves its own past them. One that is vouched for has not, so it leaps by a
random number of terms. Raft allows either. A half-learned disk is never cut, and goes on only if a peer shows that it has the disk's last entry in every group.
Otherwise it is set aside, and gives back what the store lacks.

**Test.** In `tests/cluster/store/test_lost_leaders.py`, `test_a_half_learned_disk_gives_back_what_restored_peers_have_written_over` and the test after it. In
`tests/cluster/store/test_turns.py`, `test_a_learner_goes_on_only_if_a_teacher_shows_its_last_entry`.

**Cost.** A node that is interrupted while it copies starts again, and needs room for both copies, if it holds an entry of a deposed leader, or if its peers have meanwhile
had an election and can no longer show its last term. Each time that happens adds a copy, until it has caught up. Vouching costs an election in every group.
