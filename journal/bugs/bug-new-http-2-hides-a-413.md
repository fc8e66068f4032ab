# New: Over HTTP/2 behind nginx, too large a body timed out instead of being refused

**Status:** open

**Found by:** an independent tester of the client

**How it showed.** With TLS and `http2` added to `deploy/nginx/front.conf`, and `http2=True` given to httpx, a body of 6 MB got `504 deadline_exceeded` from the shipped client, blocking or not, and a timeout from the stock SDK.
Over HTTP/1.1 all three got `413` at once, and so did curl over HTTP/2. The request never reaches a scheduler, so nothing is billed.

**Cause.** nginx answers `413` at once, and grants the stream no more room. httpcore waits for room (`_wait_for_outgoing_flow`), and does not look at an answer until it has sent the whole body.

**Fix.** None. Taking our `error_page` and `lingering_close` out of the configuration changed nothing. Not tried: a higher `client_max_body_size`, which only moves the limit and lets callers with no key fill more of
nginx's disk, or having the shipped client refuse such a body itself, which would fix the scheduler's limit in the client and not help the stock SDK.

**Test.** `tests/api/test_nginx.py::test_the_shipped_client_hears_of_too_large_a_body_over_http_2` is expected to fail.

**Cost.** None.

**Known issue.** Over HTTP/2 behind nginx, the shipped client and OpenAI's Python SDK wait until their deadline or timeout for a body of over 4 MiB, and never see its `413`, so leave them on HTTP/1.1, which is their default.
