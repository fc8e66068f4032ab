# New: A restarted scheduler overlooked the resume that it had crashed with

**Status:** fixed

**Found by:** an independent tester of the fix for [rival replies](bug-new-a-first-connection-moves-in-a-partition.md)

**How it showed.** On real engines, with the store paused, a scheduler and its pod were killed during a resume. The client later resumed there from its first event, and in 5 streams of 36 was sent other tokens than it had.

**Cause.** A resume may make the reply again if every other connection has its ending on record. To leave itself out, it left out all open connections with its scheduler's name, and so also those of the process that had crashed.

**Fix.** It leaves out only those of its own process, which it knows by their ids.

**Test.** `test_a_restarted_scheduler_does_not_overlook_a_resume_that_it_crashed_with`, in `tests/engine/vllm/test_rival_replies.py`.

**Cost.** Without `X-Is-Latest`, such a resume gets `resume_mismatch` if its pod has lost the reply, as it does at any other scheduler.
