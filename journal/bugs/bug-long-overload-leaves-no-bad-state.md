# A long overload gave few good replies

**Status:** no bug

**Found by:** a model that tested overload

**How it showed.** At five times its capacity for 30 s, with a new connection for each request, a scheduler served 16% to 131% of its best rate on time.

**Cause.** Each refused connection must first be accepted and read, which is [a known issue](bug-x17-costly-text-gets-others-refused.md). Live, at 1,500 a second for 40 s, the good rate followed the CPU that the scheduler got, and did not fall with time: 10 to 33 a second with 0.8 of a core, then 113 to 258 with a whole one. In a second run it had about 0.6, and next to none was good. No accepted stream failed.

**Why it is no bug.** No state that worsens with time was found. The host was busy in both runs, and neither was back to normal in the 10 s after the surge. A third run, at 1,000 a second, was 87% good in the 5 s after its surge, and 47 to 78% before it.

**Test.** `tests/api/test_overload.py::test_an_overload_of_a_minute_ends_no_worse_than_it_began`, in virtual time, which passed with no change.
