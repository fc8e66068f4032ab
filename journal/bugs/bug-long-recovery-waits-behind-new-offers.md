# A long recovery waited for a link behind new requests

**Status:** fixed

**Found by:** a model that read the fix for long offers on narrow links

**How it showed.** In simulation, a stream with 140,000 tokens of context lost its pod, and stalled for 15.8 s while 30 new `flex` prompts crossed the link to the only other pod.

**Cause.** Long offers go one at a time, and went in the order in which they were made.

**Fix.** They go in order of urgency, so recoveries go before new work here too.

**Test.** `tests/scheduler/test_models.py::test_a_long_recovery_crosses_a_link_before_the_new_requests_that_wait_for_it`.

**Cost.** New long prompts wait for those recoveries.
