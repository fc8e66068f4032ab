# New: `publish --force` over an unreadable fleet could change `stores`

**Status:** fixed

**Found by:** a developer, while following a tester's lead

**How it showed.** A store of three had a fleet with `stores = 1` that this release could not read. `publish --force` accepted `stores = 3`, which would have hidden the request log.

**Cause.** The guard took the old number from the decoded fleet, and there was none.

**Fix.** It reads that one number by itself.

**Test.** `tests/cluster/test_publishing.py::test_and_keeps_them_though_the_published_fleet_is_unreadable_and_is_replaced_by_force`.

**Cost.** None.
