# An offer of HTTP/2 dropped the query

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** With `Upgrade: h2c`, `/v1/usage` ignored `from`, `to` and `tenant`.

**Cause.** The request was rebuilt from its target after routing had cut off the query.

**Fix.** It is rebuilt with its query. Nothing else rebuilds a routed request.

**Test.** `tests/api/test_server.py`.

**Cost.** None.
