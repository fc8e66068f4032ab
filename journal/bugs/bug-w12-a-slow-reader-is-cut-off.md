# W12: A slow reader lost the end of its reply

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A reader that paused for 40 s of its 600 lost the reply's end, and was billed for all of it.

**Cause.** A connection was dropped 30 or 75 s after the last write, whatever was still unsent. With TLS the event loop
had a limit of 30 s too.

**Fix.** A connection is kept until its request's deadline while any byte is unsent or unacknowledged, and its tenant is
charged for it. A drain waits for such readers too, within its grace period.

**Test.** `tests/api/test_slow_callers.py::test_a_slow_reader_has_until_its_deadline_and_no_longer`.
`slow_reader_is_cut_off` now exits with 0.

**Cost.** A reader that never reads holds one of its tenant's connections until the deadline.
