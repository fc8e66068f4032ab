# Behind nginx or the front, flex work was not deferred

**Status:** fixed

**Found by:** a model that tested the new nginx file, and for the front, reading

**How it showed.** Of 60 flex requests with a deadline of 900,000 ms, 25 got `429`.

**Cause.** The time that nginx or an earlier try had spent took the deadline under the threshold.

**Fix.** The deadline that the client asked for decides.

**Test.** One in each of `tests/api/test_nginx.py` and `tests/api/test_front.py`.

**Cost.** None.
