# A pod that had restarted passed for one that had stopped the attempt

**Status:** fixed

**Found by:** the campaign through the API. A model then saw it in over half of 40 live streams.

**How it showed.** Clients that resumed just after their pod's agent had restarted got `resume_mismatch`.

**Cause.** A resume may branch after a fault, but not if a working pod has stopped its attempt. The scheduler told those apart by its list of members, which hears of a restart later than the pod answers.

**Fix.** A `Replay` carries the pod's incarnation. The list of members decides only for a pod of 0.4.0.

**Test.** `test_a_latest_resume_goes_on_at_a_restarted_pod_that_its_scheduler_takes_for_the_old_one` in `tests/api/test_resumes_after_restarts.py`.

**Cost.** One more field in a `Replay`.
