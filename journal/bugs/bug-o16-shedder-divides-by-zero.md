# O16: The load shedder divided by zero

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With a small `shed`, a second burst raised an exception in the scheduler's timer.

**Cause.** The totals outlive an episode, and the tenants do not. Pressure could rise again before any request was judged, and work was then
shared among no tenants.

**Fix.** With no tenant, nothing is shared. A review found a second division by zero, where rounding lost the smallest legal weight beside the
largest. That is bounded too.

**Test.** `tests/scheduler/test_timers.py::test_the_shedder_survives_a_second_burst_that_it_has_not_judged`, and the test before it. `shedder_divides_by_zero` exits
with 0.

**Cost.** None known.
