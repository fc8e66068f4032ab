# A resume that was read after its deadline left no record

**Status:** fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** A paused scheduler read a resume 0.3 s after the deadline, and said `resume_timed_out`. The final answer
was `cancelled`.

**Cause.** Such a resume cannot get a stamp, so nothing was recorded of it.

**Fix.** It is sent no token, so it needs no stamp, and is recorded without one. One that comes after the verdict changes
nothing: by its deadline, that request had truly been left.

**Test.** `test_a_resume_that_is_read_just_after_its_deadline_is_on_record_as_failed` in `tests/api/test_pauses.py`.
