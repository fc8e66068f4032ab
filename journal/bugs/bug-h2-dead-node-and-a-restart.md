# H2: With one store node dead, restarting another stops all writes

**Status:** given up

**Found by:** the outside review of 0.2.0

**How it showed.** The restarted node has a whole disk, and waits for the dead one all the same. No key can be revoked meanwhile.

**Cause.** Take two histories. In one, C dies, and B restarts. In the other, A is cut off, B and C confirm a write, C dies, and B restarts on a copy
of its disk from before that write. A and B can have the same bytes and hear the same messages in both. Going on is right in the first, and in the
second it denies a confirmed write that C's disk still has.

**Fix.** None is possible from disks alone, since a mark of a clean stop is copied with the rest. It takes a witness that cannot be rolled back. A
could be one if B told it, as it stopped, how far its logs went; but B may have run again, unseen by A, before it was restored. So the witness is the
operator, who replaces the dead node, or two more nodes: five go on with one dead and one restarting. The node's log and `status` now name the peer that it
waits for. No command causes it: `roll` restarts no store node while another is down, even with `--force`, and `drain` takes none.

**Test.** `tests/cluster/store/test_last_copies.py::test_a_node_with_a_whole_disk_restarts_while_another_is_dead`, which is expected to fail.
`dead_node_and_a_restart_stop_writes` still exits with 1.

**Cost.** None.

**Known issue.** With one of three store nodes dead, restarting another stops writes until the first is back or replaced; five nodes avoid this.

## The exact conditions of the limit

**With one of three store nodes dead, restarting another stops all writes.** They go on once the first is back or replaced. Five nodes avoid this. *Why:* One node of three is no majority.
