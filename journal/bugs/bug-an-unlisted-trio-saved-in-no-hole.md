# A trio that the log had never listed saved requests that were in no hole

**Status:** fixed, unless the whole fleet is new

**Found by:** a model that fixed [the same fault of dropped trios](bug-a-dropped-trio-saved-in-no-hole.md).

**How it showed.** New gates, or a new region, started cut off and completed replies. Exports passed that time with no hole, and its totals grew later.

**Cause.** An export waits only for trios that the log lists. An unlisted one refused resumes, but took all other facts, so that [a new fleet serves before its store works](../a-log-that-never-worked.md).

**Fix.** A recorder says in each answer whether it knows of a mark of its trio. A scheduler counts an unlisted trio only if the fleet may be new. That takes both of these:

- Nothing has shown it that the log has worked: not the log, not a listed recorder, and not its own disk.
- In a fleet of several regions, a recorder of another region has taken that batch too. A new region that is cut off hears none.

| Option | Result |
|---|---|
| Only the scheduler's own knowledge | It misses a new region, whose schedulers have new disks |
| Any earlier answer from another region will do | Built first. A region that was cut off after that answer, and before the store first worked, still saved unseen |
| A hole for each planned trio with no mark | Not built. The rest of the fleet may have a fleet file without that trio, and one that never runs would leave a hole for good |

**Test.** `test_nor_what_a_new_trio_saves_before_it_first_reaches_the_store` in `tests/records/test_departures.py`, and the four after it. The last is expected to fail.

**Cost.** A new trio or region that has never reached the store accepts and completes nothing while it is cut off. Until a new fleet's store has worked, each `200` waits for a round trip to another region.

**What is left.** Two new regions that are cut off together, or part of a single new region, see just what a new fleet with a late store sees. Only refusing that fleet's work too would close this.
