# L2: A running store node served a damaged file

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One zeroed sector under the leader denied 16 of 20 confirmed writes, and new disks were taught the gap. A flipped byte denied one,
with no line in any log.

**Cause.** Files were checked only at a start, and NATS takes a message that it cannot read for one that does not exist.

**Fix.** The watchdog ends the server at NATS's log line. A new process, `cluster/store/keeper.py`, reads the changed files and one other each second,
and applies L1's rule against the replica's own past and against the peers. It also compares checksums of their contents. It only ends the server: the
next start verifies the disk, and copies it again. Our wrong guess was that a stream's files only grow. After a crash NATS 2.15 cuts them back to the
Raft snapshot and replays the log, so the keeper begins once the node has caught up. Until a flipped byte is found, NATS skips that message but still
counts it, so the readers of keys and pages now check the count, and wait rather than deny.

**Test.** `tests/cluster/store/test_last_copies.py::test_a_byte_that_flips_under_a_running_leader_is_copied_again`,
`tests/cluster/store/test_replicas.py::test_a_keeper_notices_any_harm_to_any_file`, `tests/api/test_unreadable_messages.py`, and the audit's plan
`rotting-file`. `running_leader_serves_damaged_file` exits with 0.

**Cost.** One more process for each store node, forked from it, which reads 8 MB a second and is held to about a tenth of a core. Up to 10 KB a second
between each pair of nodes. A node that finds damage restarts, so with a peer away the store waits (H2). A read of a missing key or an empty page
takes one more call. Until the damage is noticed, in about two seconds, or at its file's turn if no date has changed, reads of that message wait. They
rely on NATS's index still counting it, which it did in every case that we tried.
