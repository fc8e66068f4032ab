# W6: A gateway that dropped `Last-Event-ID` got two replies spliced together

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The resume became a new request, and the shipped client passed its reply on after the part that it
had delivered: 68 tokens for 60, and no error.

**Cause.** The client checked nothing about the answer to a resume.

**Fix.** A resume's first event must have the same request id and position as the id that was sent. Otherwise the client
hangs up and raises `resume_refused`. It also sends `X-Is-Resume`, so that a scheduler answers `400`, and starts no
second request, if only `Last-Event-ID` was dropped.

**Test.** `tests/api/test_one_call.py::test_a_resume_that_lost_its_header_is_not_spliced_on`. The review's
`resume_header_dropped_duplicates_text` now exits with 0.

**Cost.** One optional header.
