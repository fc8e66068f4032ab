# W13: One unstreamed call was completed and billed twice

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The connection was reset, or fell silent, while the reply was on its way. The shipped client sent the
call again, even with `max_retries=0`.

**Cause.** A reply that is not streamed had no id until it was whole, so it could not be resumed.

**Fix.** With `X-Resumable-Whole`, the `200` and an id come at acceptance, and the same JSON as before comes as the last
event. The shipped client asks for that, resumes as for a stream, and hands the SDK the JSON. The SDK's own retries
resume too. Asking for a stream instead would have changed what a real engine's parsers answer. A `200` that is itself
lost is [another case](bug-new-lost-status-line.md).

That broke long calls behind a proxy which passes on the headers and holds the body back: the client took the silence for
a frozen scheduler until it gave up. Behind a proxy, once a connection has brought only headers, the next now waits for
the end (`test_a_whole_reply_outwaits_a_proxy_that_passes_on_only_the_headers_until_the_end`).

**Test.** `tests/api/test_one_call.py::test_a_call_that_is_not_streamed_is_resumed_and_not_sent_again`, and
`test_the_retry_of_the_sdk_resumes_a_call_that_it_timed_out`. The review's `unstreamed_call_is_billed_twice` now exits
with 0.

**Cost.** A new header and framing. Such a call of the shipped client now has a stream's deadline margin, and its
hang-up or failure is final only after its deadline. The SDK no longer retries one that failed after acceptance.
