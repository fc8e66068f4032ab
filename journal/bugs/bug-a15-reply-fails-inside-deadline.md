# A15: A reply that could not be resumed was failed well inside its deadline

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One that needed 1.39 s of 2 got `deadline_exceeded` at 1.16 s.

**Cause.** Every request had the margin in which a client can go to another scheduler.

**Fix.** A request that cannot be resumed keeps only time for the way there and back: 15% of its deadline, and 0.5 s at
most.

**Test.** `tests/api/test_server.py::test_time_is_kept_for_another_scheduler_only_if_the_client_can_resume`. The
review's `reply_fails_well_inside_deadline` now exits with 0.

**Cost.** Its error comes closer to the deadline: 0.3 s before one of 2 s.
