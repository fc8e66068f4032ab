# A22: New requests took the memory that a recovery waited for

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** On pods short of memory, a long stream missed its deadline while 1,300 later requests were admitted.

**Cause.** A recovery had only a fixed headroom of 3.5%, and nothing held new work back for a larger one. Decode time had the same flaw.

**Fix.** A pod that declines a recovery for memory or decode time leaves that much free of new work, until it has taken it or has not been
asked for 2 s.

A review found that one tenant could so empty every pod, by hanging up on a long reply and resuming it: 136 of another's 150 requests were
refused. Beside another active tenant, such resumes now have room left for them on one pod at a time, for each scheduler, and none is.

**Test.** `tests/scheduler/test_accepted_work_first.py::test_new_requests_leave_room_for_a_long_recovery`. `new_requests_starve_a_recovery`
exits with 0.
The hang-up: the last test of `tests/scheduler/test_other_tenants.py`.

**Cost.** A pod may hold room for 2 s for a recovery that has found it elsewhere. `Offer` has a new last field.
