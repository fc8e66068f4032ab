# X18: Deferred work made nginx refuse everybody

**Status:** partly fixed

**How it showed.** Two deferred requests made an nginx at its defaults answer `502` to every tenant.

**Cause.** nginx takes a scheduler for dead when one request gets no status line for 60 s.

**Fix.** A request in HTTP/1.0, which is how such an nginx asks, gets `429` once it has waited 45 s for admission.
`deploy/nginx/front.conf` never takes a scheduler for dead. An accepted reply that is not streamed is still silent until
it is whole. To send its `200` early would leave no way to report an error, and to end it at 45 s would break an
accepted request.

**Test.** `tests/api/test_nginx.py`, which runs the configuration if nginx is installed.
`deferred_work_makes_nginx_refuse_all` now exits with 0.
`tests/api/test_nginx.py::test_a_long_reply_that_is_not_streamed_gives_such_a_proxy_its_status_line` is expected to
fail.

**Cost.** Work cannot be deferred for long through a proxy that speaks HTTP/1.0.

**Known issue.** Behind an nginx at its defaults, one unstreamed reply of over 60 s can get other callers `502` for 10 s: use `deploy/nginx/front.conf`.
