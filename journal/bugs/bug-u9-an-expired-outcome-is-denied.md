# U9: An expired outcome looked like a request that never was

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Once the store had dropped a completed request's records, its look-up was the very answer that a
made-up id gets.

**Cause.** The reader raised `request_not_found` for both.

**Fix.** An outcome that has gone, for age or for room, has the code `request_expired`, and its message says that the
request may have completed. The status stays `404`, as documented.

**Test.** `tests/api/test_retention.py::test_an_outcome_that_has_gone_is_told_from_a_request_that_never_was`.
`pushed_out_request_is_denied` exits with 0.

**Cost.** A new error code.
