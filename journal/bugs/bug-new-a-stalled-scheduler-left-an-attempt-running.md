# New: A scheduler that had stalled left an attempt running that nobody could resume

**Status:** fixed

**Found by:** a developer, as a test that failed now and then

**How it showed.** On busy cores, `test_nor_is_one_that_has_failed` failed in about one run of three. Its attempt ran on to
its end, and the resume was sent that. The tokens were right.

**Cause.** After a stall a scheduler leaves cancelled attempts running for a moment, since their clients may have gone to
another. It did so even for a request that could not be resumed.

**Fix.** On real engines, such an attempt is cancelled at once.

**Test.**
`tests/engine/vllm/test_resumes.py::test_a_scheduler_that_has_stalled_leaves_no_attempt_running_that_nobody_can_resume`

**Cost.** None.
