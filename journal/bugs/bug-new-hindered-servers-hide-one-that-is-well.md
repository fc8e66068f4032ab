# Slow or cut-off servers kept all work from one that was well

**Status:** fixed

**Found by:** the fault campaign

**How it showed.** In the campaign, a region's idlest servers became far too slow for good, or were cut from its one decode server. The
scheduler then refused nearly every request, although other servers were idle. With two servers, one cut between them was enough.

**Cause.** A planner looks at the least occupied of the servers that prefill, and at the rest only once those have declined. A server that can
be in no plan gets no offer, so it stays the least occupied, and never declines.

**Fix.** If there is no plan, and each of those is over twice as slow as it should be or is kept apart from another pod, the planner looks at
the region's other pods.

**Test.** `tests/scheduler/test_hindered_prefill_servers.py`. The review has no script for it.

**Cost.** None known.
