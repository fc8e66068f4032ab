# O6: A pod that lost only the store got half of a light load refused

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One server of six could not reach the store. Offers that were routed through it vanished.

**Cause.** The store expired it. Its scheduler still heard it and planned with it, but the other pods forgot it, and
dropped what they had for it.

**Fix.** A scheduler that hears a member which the store does not list writes it back, and sends heartbeats in its name
for as long as it hears it. So every node's list agrees with the planner's. A member that has left in good order is not
written back.

**Test.**
`tests/runtime/test_membership.py::test_a_pod_that_loses_only_the_store_stays_listed_for_as_long_as_a_scheduler_hears_it`,
`tests/runtime/test_membership.py::test_nobody_vouches_for_a_member_that_has_left`. `pod_without_store_blocks_requests`
now exits with 0. It served 100%.

**Cost.** None known. The pod itself learns of new pods only when they dial it.
