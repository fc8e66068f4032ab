# L19: An old store node opened its port before it had caught up

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** By reading. A test then found it open with messages missing from its files. Even a whole disk is behind after a crash, until NATS
has replayed its log.

**Cause.** It waited only until the others had committed.

**Fix.** It now catches up on a server that no client can find, until its own files reach each stream's end. A node that the others need for a
majority cannot afford a second election, so it starts for good, with direct reads denied until it has caught up. Only leaders answer the other reads.
The audit now judges reads under faults.

Allowing them again failed, for good, if the disk's size had fallen since the start, as it can on ZFS: NATS refuses such a reload. The size is now
kept (`tests/cluster/store/test_turns.py::test_direct_reads_are_allowed_again_though_the_disk_has_changed_its_size`).

**Test.** `tests/cluster/store/test_last_copies.py::test_a_node_that_was_away_has_caught_up_when_it_opens_its_port`, and
`tests/cluster/store/test_last_copies.py::test_a_node_that_must_vote_before_it_has_caught_up_answers_no_read_from_its_replica`. The review has no
script.

**Cost.** A single node is back a second or two later, plus its copying. After a restart of several, direct reads wait until every stream has a
leader.
