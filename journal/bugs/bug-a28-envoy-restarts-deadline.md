# A28: Behind our Envoy, a request began again with its whole deadline

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Its scheduler was killed after 5 s of 8, and the unstreamed reply came after the deadline.

**Cause.** The last route retried on any reset.

**Fix.** A new request with `X-Deadline-Ms` is never retried. Without one, an unstreamed request is retried only if it
was not sent, or was refused at once.

**Test.** `tests/api/test_envoy.py::test_a_reply_that_was_under_way_is_not_begun_again_when_its_scheduler_dies`. The
review's `shipped_envoy_restarts_deadline` now exits with 0.

**Cost.** Such a request gets Envoy's `503`, and its client must retry, as the SDK does by default.
