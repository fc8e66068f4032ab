# Our nginx file served `/metrics` and `/admin` to the public

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** `GET /metrics` with no key gave a scheduler's metrics. `/admin` still needed the operator's key.

**Cause.** The file passed every path on, unlike our Envoy file and the front.

**Fix.** It answers `404` for both.

**Test.** `tests/api/test_nginx.py::test_it_keeps_the_operators_routes_from_the_public`.

**Cost.** Metrics must be scraped from each scheduler, and not through nginx.
