# New: A cut-off region kept a resume that could not catch up in time

**Status:** fixed

**Found by:** an independent tester of the fix for [a slow pod](bug-new-a-slow-pod-keeps-a-cut-off-regions-streams.md)

**How it showed.** A region was cut off, and its pods were 20 times slower. A resume there with 20,000 prompt tokens got `resume_timed_out` after 39 s, while other regions stood idle.

**Cause.** A resume was kept until its first new token, however long that took, since in the last living region it would otherwise start again and again.

**Fix.** It is let go all the same if the tokens that it is known to need would be late there even with a pod to itself. Judging by the time of its prefill was tried first,
and did not help: the pods had granted nearly all of the prompt as cached, and the measured slowdown lagged.

**Test.** `tests/scheduler/test_isolation.py::test_a_region_that_is_cut_off_lets_go_of_a_resume_that_cannot_catch_up_in_time`.

**Cost.** In the last living region, such a resume starts again every few seconds, until its pods recover or its time is up.

**The rest (K33).** A resume with no known length was still kept, since a scheduler cannot tell whether its region is the last. Its client can. So such a resume is now sent away for a fifth of its time, or 10 s at most, and is kept if it still comes back. In the last living region that time is lost. Both cases of the test pass.
