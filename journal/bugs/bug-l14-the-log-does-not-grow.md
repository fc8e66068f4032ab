# L14: The request log did not grow with the fleet

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A fleet that grew from 1 pod to 100 kept 256 MiB of outcomes, where 3,200 are promised.

**Cause.** The streams were sized once, when they were made.

**Fix.** A scheduler that starts raises `max_bytes` to what its fleet needs, and never lowers it. If the disks are too
small it says so and goes on with the smaller log, and uses no reserve that could not hold the tenants' parts. A log
that has grown is no longer full, so having dropped records is now told from its first sequence number.

**Test.** `tests/api/test_retention.py::test_the_log_grows_with_the_fleet_and_never_shrinks`, and the two after it.
`request_log_does_not_grow_with_fleet` exits with 0.

**Cost.** A fleet that shrinks keeps its larger log.
