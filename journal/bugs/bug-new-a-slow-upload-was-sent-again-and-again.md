# New: Over a slow uplink, the blocking client sent a long prompt again and again

**Status:** fixed

**Found by:** an independent tester of the fix for [a second pause](bug-new-three-small-faults-of-clients.md)

**How it showed.** A 1.2 MB prompt at 1 Mb/s was sent 23 times, and got `504`. With a 7 s deadline the call raised after 10.9 s, as it had before that fix.

**Cause.** A blocking write's timeout starts again whenever it makes progress. So an upload passed for a try that had heard `102` lines, and
the wait for an answer went back to its shortest. Nothing else limited the upload.

**Fix.** Such a try no longer shortens the wait. A large body goes in pieces, with a look at the time before each, and before the wait for an answer.
The call then completed at its fourth try ([now sooner](bug-new-slow-uploads-used-up-the-timeout.md)), and the one with 7 s raises at 7.0 s.

**Test.** `tests/api/test_heartbeats.py::test_tries_that_a_slow_upload_makes_long_still_get_twice_as_long_each_time` and `test_a_slow_upload_ends_by_the_deadline`.

**Cost.** A waiting call takes twice as long to leave each further scheduler that pauses. A write that is blocked at the deadline still runs until it makes progress or times out.
