# O15: Dead nodes of a removed region were never expired

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Every later `publish` was refused, since a dead node "ran" in a region that the file left out.

**Cause.** The failure detector expired only members of its own list, which leaves out regions that it does not know.

**Fix.** It expires whatever the store lists.

**Test.** `tests/runtime/test_membership.py::test_a_dead_member_of_a_region_that_the_fleet_no_longer_has_is_expired`.
`dead_region_listed_for_ever` now exits with 0.

**Cost.** None known.
