# Retiring a trio did not settle the requests that waited for it

**Status:** fixed

**Found by:** a model that tested the operator's procedures.

**How it showed.** After `recorders --retire`, hang-ups from before it stayed `unknown` and unbilled for six hours.

**Cause.** `Coverage.has_lasting_gap` waited for each of the three recorders to ship, and ignored the operator's mark.

**Fix.** That mark stands for all three.

**Test.** `test_a_request_that_waited_for_a_trio_settles_once_that_is_retired` in `tests/records/test_lost_legs.py`.
