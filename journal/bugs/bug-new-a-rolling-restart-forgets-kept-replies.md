# New: A rolling restart forgot every kept reply

**Status:** fixed

**Found by:** an independent tester of the API

**How it showed.** A region's two schedulers were restarted in good order, 12 s apart. Clients that had lost the ends of completed replies
resumed 6 s before their deadlines, and got `resume_timed_out`.

**Cause.** A [kept reply](bug-w11-end-of-reply-cannot-be-fetched.md) went to the neighbour only once. Its pod had forgotten it too, and had no time to make it again.

**Fix.** A scheduler that starts is sent the replies that it had shared. One that drains hands what it keeps to the nearest other,
newest first, for up to a second. Only short replies go to another region.

**Test.** `tests/api/test_resume.py::test_a_kept_reply_outlasts_a_restart_of_each_scheduler_in_turn`, and the one after it.

**Cost.** At a restart, replies are sent at up to 6.5 MB/s within a region, and 1.3 MB/s to another. A drain can take a second longer. A reply
that is passed on may stay in memory for its whole allowed time again. One that is lost with both its holders is W11's known issue.
