# New: A restored store listed nodes at their old addresses for good

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** Nodes restarted at new addresses, and the store was then restored from an earlier backup. `status` said that no node
answered, `publish` reached 0 of 5, and a scheduler whose own pod was killed refused 21 of 36 requests beside another region's healthy pod.

**Cause.** A node joined again only if its name was missing. The restored table had the name, with an earlier start's address, and
heartbeats go by name, so they kept that record alive. The node also went on comparing revisions with those from before the
restore, which are higher. So it could not leave, missed its own expiry, and did not see a newer node take its name.

**Fix.** A node joins again whenever the record under its name is not its own, unless a newer node has taken the name. Each whole read
gives it its record's revision afresh. A scheduler that vouches for a pod replaces the record of an earlier start too.

**Test.** The tests with `RestorableRecords` in `tests/runtime/test_membership.py`.

**Cost.** One more write by each such node. Of two running nodes of one name the older, [by their clocks](bug-new-a-fast-clock-evicts-a-replacement.md), now always
stops, even if it joined last.
