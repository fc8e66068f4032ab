# New: The shipped client began a deadline only after it had parsed the body

**Status:** fixed

**Found by:** a run of `test_a_slow_upload_ends_by_the_deadline` on overloaded cores.

**How it showed.** A call with a body of 64 MiB and a deadline of 10 s ended after 10.21 s.

**Cause.** The client parses a body to see whether it asks for a stream, and read the clock after that. That one reading was also of the real clock, whatever a test had put in its place.

**Fix.** It reads the clock first, and the same clock as elsewhere.

**Test.** `tests/api/test_heartbeats.py::test_the_time_that_a_long_body_takes_to_parse_comes_out_of_its_deadline`. The test that failed is unchanged.

**Cost.** None.
