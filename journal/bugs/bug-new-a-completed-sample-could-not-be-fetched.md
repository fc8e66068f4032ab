# New: A completed reply of a real engine could not be fetched once its pod had forgotten it

**Status:** fixed

**Found by:** an independent tester of the request log, by reading

**How it showed.** A client lost the end of a completed reply and resumed later. The reply was made again, came out differently, and ended with `resume_mismatch`.

**Cause.** Schedulers still had the reply, but looked for it only near the deadline.

**Fix.** A resume on real engines that finds a completion on record looks for the kept reply first. Only if [none is kept](bug-w11-end-of-reply-cannot-be-fetched.md) is a pod asked.

**Test.** `tests/engine/vllm/test_kept_passthroughs.py::test_a_completed_reply_is_fetched_again_though_no_engine_would_repeat_it`. The older tests of making a
completed reply again now hide the kept one.

**Cost.** One more question to every scheduler for such a resume, which waits up to 0.75 s if nobody has the reply and one is silent.
