# New: One start of `up` with its clock behind brought back a dropped key

**Status:** fixed

**Found by:** an independent tester of the fixes to the store and the operator's tools

**How it showed.** A published key was dropped by writing the fleet file again. After one start with the clock an hour behind, it worked again, and for good.

**Cause.** The mark below which publications do not count was capped at the present time, and saved so.

**Fix.** The mark never falls, and `publish` goes above it. It also takes account of the highest serial that the machine's nodes have had. If the clock is behind
that, a file that has changed since the last start replaces the publication.

**Test.** `tests/cluster/test_up_again.py::test_a_wrong_clock_neither_drops_a_publication_nor_brings_one_back`.

**Cost.** While the clock is behind, a file that was edited before the last publication replaces it too. Revoked keys stay revoked.
