# New: A scheduler that was added to a fleet of one set the fleet's time

**Status:** fixed

**Found by:** a test of the fix for W8

**How it showed.** In a test of W8's fix. A second scheduler, which the fleet file did not name, had a clock that was
days ahead. The first one's time jumped to it, which ends every resume and expires every record.

**Cause.** It settled on its own clock before it had read the membership, since its fleet file has one scheduler. Of two
settled clocks, the higher wins.

**Fix.** A scheduler takes itself for the only one once it knows of some other node, or after 10 s.

**Test.** `tests/api/test_clock.py::test_a_scheduler_that_is_added_to_a_fleet_of_one_does_not_bring_its_own_time`. The
review has no script for it.

**Cost.** A fleet's very first node, if it is its only scheduler, opens its port up to 1.5 s later.
