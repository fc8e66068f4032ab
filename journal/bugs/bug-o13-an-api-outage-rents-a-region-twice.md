# O13: A new leader rented a region twice while its API server was away

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The new leader had seen no pods there, ordered four, and they were made once the API was back.

**Cause.** A listing could not say that it knew nothing of a region.

**Fix.** `Listing.unseen` names such regions. The controller takes them to have what they last had, and orders and
retires nothing there. So it no longer matters that a predecessor is not yet fenced there: it stops with its lease, and
its last write is seen before anything is decided.

**Test.**
`tests/controller/test_keeping_pods.py::test_nothing_is_rented_for_a_region_whose_pods_the_provider_cannot_see`.
`api_outage_rents_region_twice` exits with 0.

**Cost.** One more field. No region shrinks meanwhile.
