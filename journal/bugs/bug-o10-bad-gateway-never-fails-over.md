# O10: The shipped client stayed with a proxy that answered `502`

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Every call failed, although the next URL was healthy.

**Cause.** A new request moved on only at `503`.

**Fix.** It also moves on, and ejects that URL, at a `502` or `504` that is not a scheduler's own.

**Test.** `tests/api/test_one_call.py::test_a_request_goes_past_a_proxy_whose_schedulers_are_down`. The review's
`bad_gateway_never_fails_over` now exits with 0.

**Cost.** None known.
