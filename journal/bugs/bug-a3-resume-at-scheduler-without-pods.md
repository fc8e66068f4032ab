# A3: The client resumed at a scheduler that had said that it had no pod

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The stream waited there until its deadline, although a healthy scheduler was next in line.

**Cause.** The search took the first scheduler that answered its probe at all.

**Fix.** One with no pod is the last resort. It is taken once the others have failed or had a second to answer, and
sooner near the deadline. The load generator and the simulator share this code.

**Test.** `tests/api/test_one_call.py::test_a_stream_resumes_where_there_are_pods_if_it_can`. The review's
`resume_goes_to_scheduler_without_pods` now exits with 0.

**Cost.** Up to a second more before a resume, if only such a scheduler answers and another is frozen.
