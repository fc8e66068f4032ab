# New: Asked in HTTP/1.0, the shipped nginx ended a broken stream cleanly

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** Behind an nginx at its defaults and then ours, OpenAI's Python SDK got 207 of 1,000 tokens and no error.

**Cause.** As in [H1](bug-h1-two-proxies-end-a-stream-cleanly.md), but the scheduler was asked in HTTP/1.1, and so tore no comment.

**Fix.** Our configuration answers `426` to a `POST` in HTTP/1.0, as Envoy does.

**Test.** `tests/api/test_nginx.py::test_it_serves_no_reply_in_http_1_0_since_it_could_not_show_a_break`.

**Cost.** A proxy in front of it must speak HTTP/1.1. The error says so.
