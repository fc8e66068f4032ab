# A region whose summaries were late made a large tenant look like a flood

**Status:** fixed

**Found by:** a model that traced the refusals of the run on 480 racks, in simulation and then on real processes.

**How it showed.** When the link into a small region collapsed, a tenant with many streams elsewhere got `429` there, beside idle pods: 14 and 7 of about 320 requests.

**Cause.** Tenants' usage and summaries of pods travel apart. `FairShareLimiter` divided the whole fleet's usage by the lanes that it could still see.

**Fix.** A report of usage carries the lanes of the regions that it covers. While a region is out of sight, the pods in sight stand for that many lanes. So a region's lanes count for exactly as long as its usage does. An aggregator of 0.4.0 drops the field, and its schedulers then judge as before.

**What was rejected.** A prototype remembered the last lanes for 60 s. The refusals then return in a longer fault, and a region whose pods are really gone counts for a minute, in which a flood goes unnoticed.

**Cost.** Nine bytes for each model in each report. Live, three collapses refused none of 344 requests (one run, 21% steal).

**Test:** `test_a_region_that_is_out_of_sight_counts_with_its_lanes_for_as_long_as_with_its_usage` in `tests/scheduler/test_fair_share.py`, which runs in virtual time.
