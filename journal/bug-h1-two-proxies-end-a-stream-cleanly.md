# H1: Behind two nginx a broken stream ends cleanly

**Status:** open

**How it showed.** Behind two nginx at their defaults, the stock SDK gets a short reply and no error when its scheduler
is killed.

**Cause.** The inner nginx is asked in HTTP/1.0, so it can pass a break on only by closing, which the outer one takes
for the end.

**Fix.** None is possible in the scheduler. A killed process can say nothing more, so what it has already sent would
have to be wrong if it stopped there. Only a `Content-Length` does that, and a stream's length is not known: too large a
one breaks every good stream, and a torn event is dropped by the SDK in silence. The scheduler cannot tell two proxies
from one, so refusing HTTP/1.0 would refuse every default nginx. `deploy/nginx/front.conf` speaks HTTP/1.1, and the
shipped client notices the missing ending.

**Test.** `tests/api/test_nginx.py::test_a_broken_stream_shows_as_broken_behind_a_proxy_that_can_only_close` is expected
to fail. `two_proxies_end_stream_cleanly` still exits with 1.

**Cost.** None known.

**Known issue.** Behind two nginx in a row at their defaults, the stock SDK takes a broken stream for a whole one: set `proxy_http_version 1.1` on the outer one, or check `finish_reason`.
