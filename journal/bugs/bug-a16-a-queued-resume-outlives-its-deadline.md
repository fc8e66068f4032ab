# A16: A queued resume outlived its deadline

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A resume waited behind its tenant's large bodies, and ended 11 s late.

**Cause.** Nothing looked at a deadline until the body had been parsed.

**Fix.** A resume's deadline is read from its event id as soon as the headers are in. Whether it is then being read, or
waits for CPU time or the thread, it gets `resume_timed_out` 0.4 s before. It also passes all but one of the bodies that
wait for the thread.

Review found two gaps. A job that was given up ran on, while the next skipped its rest and queued its body for free: now
the next waits for it. And a call that is sent again, and turns out to have been accepted, had no such ending.

**Test.** `tests/api/test_queued_resumes.py`. `queued_resume_outlives_deadline` now exits with 0.

**Cost.** A timer for each resume.
