# New: A long prefill was given up while a resume waited for it

**Status:** fixed

**Found by:** an independent tester of the fix for [a prefill that was never released](bug-new-a-prefill-was-never-released.md)

**How it showed.** A prompt took 51 s, with a deadline of 75 s. Its scheduler froze at 6 s, and the client resumed at another. The request ended with `resume_timed_out` and no token, 2 times of 2. So did one whose scheduler was paused or cut off for 34 s. All had completed before that fix.

**Cause.** The pod gave the job up once its scheduler had been silent for 30 s, and the resume that had waited for its prefix began from nothing.

**Fix.** The node that made the offer is not asked while the job is within its quoted time, on a pod that is not too slow. The pod that it waits for is asked as before.

**Test.** `tests/scheduler/test_slow_prefills.py::test_a_long_prefill_that_is_on_time_outlasts_a_long_pause_of_its_scheduler`.

**Cost.** A job that nobody wants any more may run for its quoted time, as it did in 0.2.0.
