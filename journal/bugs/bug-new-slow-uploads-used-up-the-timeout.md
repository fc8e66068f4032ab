# New: Slow uploads used up the SDK's timeout

**Status:** fixed

**Found by:** an independent tester of the fix for [a slow upload](bug-new-a-slow-upload-was-sent-again-and-again.md)

**How it showed.** With `timeout=30`, the blocking client sent a 1.2 MB prompt 12 times at 1 Mb/s, and raised after 92 s. The stock SDK completed, as ours had before that fix.

**Cause.** The wait for a first sign of life begins when the kernel has taken the last byte, seconds before it has sent it. So the first three tries were
doomed, and that fix let each upload nearly everything. Their time counted against the SDK's `timeout`, which then cut off the fourth.

**Fix.** In the blocking client, an upload's progress does not count against that timeout. The next try waits at least as long as the last upload took.

**Test.** `tests/api/test_heartbeats.py::test_a_slow_upload_does_not_use_up_the_sdks_timeout_and_is_made_twice_at_most`, and the one after it.

**Cost.** After a slow upload, a call takes as long as that upload to leave a scheduler that has paused. Such a prompt was still sent twice, until [a later fix](bug-new-a-shared-uplink-passed-for-silence.md).
