# Deferred work with a long default deadline never competed

**Found by:** a model that tested the clients on live clusters.

**How it showed.** On a fleet that was never idle, flex calls with `X-May-Defer: 1` and `max_tokens: 20000` all got `429` after 599 s.

**Cause.** A request is deferred for at least half of its time, which was 2,000 s. But one with a default deadline also ends after 600 s without a token.

**Fix.** Such a request is deferred for a share of those 600 s.

**Test.** `test_with_a_long_default_deadline_it_competes_before_it_would_end_for_want_of_a_token`, in `tests/scheduler/test_flex.py`.

**Cost.** None.
