# A33: Waiting at a frozen scheduler shrank the margin before the deadline

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A request waited 2 s of its 3, the scheduler froze again, and the ending came 0.1 s late.

**Cause.** The wait was taken from the time allowed, from which the margin is worked out.

**Fix.** The request arrives earlier instead, and keeps its whole time and margin.

**Test.** `tests/api/test_server.py::test_time_spent_unread_at_a_frozen_scheduler_comes_out_of_the_deadline`. The
review's `waiting_shrinks_the_deadline_margin` now exits with 0.

**Cost.** That wait now counts in the latency metrics, and towards the wait at admission.
