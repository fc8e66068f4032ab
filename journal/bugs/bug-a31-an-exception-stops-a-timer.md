# A31: One exception stopped a timer for good

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** By reading, and then in tests. After one exception a pod sent no more tokens or reports, or lost a lane, or a scheduler
stopped watching its pods. A retry's pause overflowed after 1,751 declines.

**Cause.** Those timers were set again only at the end of their work. The pause was a power of a count that had no bound.

**Fix.** They are set again in a `finally`. An overdue stream gets its next time before it is handled, so that it cannot hold up the others.
The power is bounded.

**Test.** `tests/scheduler/test_timers.py`, its first three tests. The review has no script.

**Cost.** None known.
