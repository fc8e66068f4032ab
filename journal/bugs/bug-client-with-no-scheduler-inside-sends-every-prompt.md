# A client with no scheduler inside sent every prompt abroad

**Status:** fixed

**Found by:** a model that read the client for the other leaks.

**How it showed.** If all its schedulers were known to be outside, the client sent each whole request anyway, to get its `421`.

**Cause.** The binding was dropped when it left no choice.

**Fix.** Such a try has no body. It still gets the `421`, or learns that the binding has been lifted, and then sends the request.

**Test.** `test_a_caller_with_no_scheduler_inside_hears_why_and_sends_no_more_content` in `tests/api/test_geos.py`.

**Cost.** The first call after a lift makes one more round trip, which counts against `max_requests_per_s`.
