# W22: After a cut just past the headers, the response named a cancelled request

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The application read a whole reply, whose id was not its response's `X-Request-Id`.

**Cause.** The client had no event id yet, and sent the request anew.

**Fix.** The `200` carries an id in `X-Resume-From`. It is marked as coming before the opening event, so that a chat
still gets its role once. The load generator uses it too.

**Test.** `tests/api/test_one_call.py::test_a_stream_that_is_cut_just_after_its_headers_keeps_its_id_and_its_role`. The
review's `response_names_cancelled_request` now exits with 0.

**Cost.** About 200 bytes in each resumable `200`.
