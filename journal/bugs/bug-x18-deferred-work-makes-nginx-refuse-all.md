# X18: Deferred work made nginx refuse everybody

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Two deferred requests made an nginx at its defaults answer `502` to every tenant.

**Cause.** nginx takes a scheduler for dead when one request gets no status line for 60 s.

**Fix.** A request in HTTP/1.0, which is how such an nginx asks, gets `429` once it has waited 45 s for admission.
`deploy/nginx/front.conf` never takes a scheduler for dead. An accepted reply that is not streamed gets its `200`
at the same 45 s, and then spaces, which JSON allows, until it is whole. Nothing less would do: nginx does not renew its
timeout for part of a header.

**Test.** `tests/api/test_nginx.py::test_a_long_reply_that_is_not_streamed_gives_such_a_proxy_its_status_line` and the
others there, which run the configuration if nginx is installed. `deferred_work_makes_nginx_refuse_all` now exits with 0.

**Cost.** Work cannot be deferred for long through a proxy that speaks HTTP/1.0. Through one, an unstreamed reply that
fails after 45 s is a broken connection, and not a status. Its reason is in its record.
