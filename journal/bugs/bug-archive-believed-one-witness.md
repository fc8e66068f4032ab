# The archive believed one witness, in three places

**Status:** fixed

**Found by:** a model that read the archiver

**How it showed.** Reading the code gave three leads, and a test now shows each.

**Cause.** An archive marked a range as dropped on one peer's word, while the peer that had it was away. It dated a dropped range
by its oldest file, even one that came before the range. And it took a table for copied to its end when a replica that was behind
had no more, and the leader's last key had just moved.

**Fix.** Every peer must answer before a range is marked. A drop is dated by the file that follows it. Only the leader can say
that a table has nothing more. Missing evidence is not agreement.

**Test.** In `tests/cluster/store/archive/test_holdings.py`:
`test_a_range_is_not_taken_for_dropped_while_a_peer_that_has_it_is_away`, `test_a_drop_is_dated_by_the_file_that_follows_it` and
`test_a_replica_that_is_behind_leaves_no_hole_in_a_table`.

**Cost.** A node on an empty disk is not healthy while one peer is away and the other has dropped records.
