# W15: Behind a proxy that compresses, one call became over 100 requests

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Each copy completed and was billed, and the application got nothing.

**Cause.** The client looked for events in the raw bytes. Finding no id, it took the end of the reply for a break, and
sent the request anew.

**Fix.** It asks for no compression, decodes it if it comes anyway, and accepts CRLF. A call that has had a `200` is
never sent as a new request: with no id, its events are passed on as they come, and a break raises. If a connection
brings only headers, the next is given twice as long.

**Test.** `tests/api/test_one_call.py::test_a_proxy_may_compress_a_reply_and_change_its_line_ends`, and
`test_a_stream_with_no_ids_raises_when_it_breaks_and_is_not_sent_again`. The review's
`compressing_proxy_repeats_request` now exits with 0.

**Cost.** None known.
