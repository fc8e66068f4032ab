# A resume waited behind requests that had not been accepted

**Status:** fixed

**Found by:** a model that tested fleets of several models

**How it showed.** A tenant with `max_streams = 2` had two requests waiting for a model with no pod. Its resume of another
model's stream got keep-alives for 36 s, and then `resume_timed_out`.

**Cause.** Only deferred flex work gave way to a resume, though other requests can wait for minutes too.

**Fix.** Recoveries go before new work, so the newest request that waits for admission is refused, whatever it waits for.

**Test.** `tests/api/test_quotas.py::test_work_that_waits_for_admission_gives_up_its_place_to_a_resume`.

**Cost.** That request gets `429`.
