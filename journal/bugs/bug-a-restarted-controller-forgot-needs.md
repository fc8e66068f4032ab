# A controller that restarted retired the only large pod

**Status:** fixed

**Found by:** a model that tested the controller

**How it showed.** With a long prompt about once a minute, the large pod was swapped for a cheap one, and the next long prompt got `429`.

**Cause.** A scheduler reported a need only while it had such a request, and only the controller remembered it.

**Fix.** Schedulers repeat each need for five minutes, with its age.

**Test.** `tests/controller/test_lost_needs.py`.

**Cost.** One row a second for each recent need. A controller of 0.4.0 ignores the age, so it keeps a bound model inside its geography for five minutes longer.
