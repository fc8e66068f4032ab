# A regrouping without the store left a gap in the marks

**Status:** no bug

**Found by:** the campaign through the API, with seed 714002562.

**How it showed.** A region changed its trios while the store was away and one recorder was killed. The old trio's marks lacked 9.6 s, so two requests were in doubt.

**Cause.** We drew random orders of drains, one kill and the store's return. If the node that the new fleet lacks was stopped after the store was back, none of 209 runs had a gap. If it was removed regardless, 40 of 81 had one, with the marks of that seed: one recorder never closes.

That gap is true. The removed node takes its disk away unshipped, and the killed one cannot show that its own disk has not gone back. A resume that only those two saved would be missing, as after [two lost disks](bug-two-lost-disks-leave-outcomes-unknown.md).

**What to do.** Remove a node only while the store is in reach, as the manual now says.

**Test.** `test_a_regrouping_without_the_store_leaves_a_gap_only_if_a_node_is_removed_before_it_is_back` in `tests/records/test_regrouping.py`.
