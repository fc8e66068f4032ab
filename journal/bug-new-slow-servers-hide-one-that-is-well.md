# Slow servers kept all work from one that was well

**Status:** fixed

**How it showed.** In the campaign, one of a region's two servers became far too slow for good. The scheduler then refused nearly every
request, although the other was idle.

**Cause.** A planner looks at the least occupied of the servers that prefill, and at the rest only once those have declined. A server that is too
slow for any plan gets no offer, so it stays the least occupied, and never declines.

**Fix.** If there is no plan, and all of those are over twice as slow as they should be, the planner looks at the region's other pods.

**Test.** `tests/scheduler/test_slow_prefill_servers.py`. The review has no script for it.

**Cost.** None known.
