# New: Over HTTP/2 behind nginx, too large a body timed out instead of being refused

**Status:** given up, for the stock SDK

**Found by:** an independent tester of the client

**How it showed.** With TLS and `http2` added to `deploy/nginx/front.conf`, and `http2=True` given to httpx, a body of 6 MB got `504 deadline_exceeded` from the shipped client, blocking or not, and a timeout from the stock SDK.
Over HTTP/1.1 all three got `413` at once, and so did curl over HTTP/2. The request never reaches a scheduler, so nothing is billed.

**Cause.** nginx answers `413` at once, and grants the stream no more room. httpcore waits for room (`_wait_for_outgoing_flow`), and does not look at an answer until it has sent the whole body.

**Fix.** The shipped client now refuses such a body itself. The stock SDK's wait is in httpcore. Taking our `error_page` and `lingering_close` out of the configuration changed nothing, and a higher `client_max_body_size` only moves the limit.

**Test.** `tests/api/test_nginx.py::test_a_client_hears_of_too_large_a_body_over_http_2`, whose stock case is expected to fail.

**Cost.** The client knows the schedulers' limit.

**Known issue.** Over HTTP/2 behind nginx, OpenAI's Python SDK waits until its timeout for a body of over 4 MiB.

## The exact conditions of the limit

**Over HTTP/2 behind nginx, OpenAI's Python SDK times out on a body of over 32 MiB instead of getting `413`.** Leave it on HTTP/1.1, which is its default, or use our client. *Why:* The SDK does not read an answer while HTTP/2's flow control blocks its upload.
