# Our client's own tries got a stream with `X-May-Defer` refused

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** Behind nginx, 21 of 60 such streams got `429`, within their tenant's rate.

**Cause.** The client judged whether a call may be deferred only by its deadline, so it [sent it again and again](bug-new-the-clients-tries-got-flex-calls-refused.md).

**Fix.** It reads the header too, as a scheduler does.

**Test.** `tests/api/test_one_call.py::test_behind_a_proxy_a_stream_that_may_be_deferred_is_given_a_minute`.

**Cost.** None.
