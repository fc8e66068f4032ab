# New: A half-learned store node lent its vote, and lost the only copy of its streams

**Status:** fixed

**Found by:** an independent tester, from a lead that came with the fix for [a closed giver](bug-new-a-closed-giver-was-lent-no-vote.md)

**How it showed.** A node was killed while it copied the store, and the other two were then restored from backups of an earlier store, in one of which a stream was stranded. In 2 runs of 5 the records vanished from every disk, and 20 final completions became `unknown`. In the other 3 the store had not served after 200 s.

**Cause.** A half-learned node sets aside what its teachers lack before it learns, but a loan comes earlier. To lend it hears their list of streams, and NATS deletes each of its own that is not in that.

**Fix.** It makes the same check before it lends. In three runs since, all 20 stayed final.

**Test.** `tests/cluster/store/test_lending.py::test_a_half_learned_node_sets_aside_what_its_teachers_lack_before_it_lends`.

**Cost.** Such a node reads its peers' Raft logs once more before a loan.
