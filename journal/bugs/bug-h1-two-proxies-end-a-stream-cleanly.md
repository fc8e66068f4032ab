# H1: Behind two nginx a broken stream ends cleanly

**Status:** given up

**Found by:** the outside review of 0.2.0

**How it showed.** Behind two nginx at their defaults, the stock SDK gets a short reply and no error when its scheduler
is killed.

**Cause.** The inner nginx is asked in HTTP/1.0, so it can pass a break on only by closing, which the outer one takes
for the end.

**Fix.** A killed process can say nothing more, so what it has already sent must be wrong if it stops there. Too large a
`Content-Length` breaks every good stream, and a torn event is dropped in silence. But OpenAI's Python SDK decodes its
last line. So in HTTP/1.0 each write to that SDK ends inside a character of a comment, which the next write completes.
If the stream stops there, the SDK raises `UnicodeDecodeError`. The comment ends with a blank line, or a gateway that passes the SDK's
headers on and skips comments would lose every event; but not in a resume, where the SDK would take that for an event. A gateway that passes those
headers on and decodes each read alone does fail. Other clients are sent no such thing: some decode each
read alone, and any that follows the standard for events ignores an unfinished line, so no fix is possible for those.
Nor does it help if the kernel had sent only part of a write, to a reader that was far behind. The scheduler cannot tell
two proxies from one, so refusing HTTP/1.0 would refuse every default nginx. `deploy/nginx/front.conf` speaks HTTP/1.1 and [insists on it](bug-new-our-nginx-answered-http-1-0.md),
and the shipped client notices the missing ending.

The rest has no fix. A killed scheduler can only close, the inner proxy can only pass that on, and a whole reply closes in the same way. The manual requires HTTP/1.1 of every proxy.

**Test.** `tests/api/test_nginx.py::test_the_python_sdk_tells_a_broken_stream_from_a_whole_one_behind_such_a_proxy`, and the one after it.
`two_proxies_end_stream_cleanly` now exits with 0. For any other client,
`tests/api/test_nginx.py::test_a_broken_stream_shows_as_broken_behind_a_proxy_that_can_only_close` is expected to fail.

**Cost.** Five bytes for each write to that SDK in HTTP/1.0.

**Known issue.** Behind two nginx in a row at their defaults, a client other than ours or OpenAI's Python SDK, or one that reads very slowly, can take a broken stream for a whole one: set `proxy_http_version 1.1` on the outer one, or check `finish_reason`.

## The exact conditions of the limit

**Behind two nginx proxies in a row, a broken stream can look whole.** At their defaults it ends cleanly, and only our client and OpenAI's Python SDK notice, unless they read very slowly. Set `proxy_http_version 1.1` on the outer proxy, or check `finish_reason`. *Why:* HTTP/1.0 has no way to mark a body as broken.
