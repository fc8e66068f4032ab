# A frozen scheduler billed a call that had timed out

**Status:** fixed

**Found by:** a model that tested billing.

**How it showed.** A scheduler was paused for 10 s, and the SDK gave up after 5 s with no token. The whole prompt was billed.

**Cause.** A hang-up was excused only if it was read after the deadline, which by default is ten minutes away.

**Fix.** A hang-up with no token, which is read within a second after a pause of over a second, has the reason `scheduler_frozen`, and is free. Its leg is `cancelled`, since a failure on record would stop a resume from going on.

**Test.** `test_a_hang_up_during_a_freeze_is_free_long_before_the_deadline` in `tests/api/test_frozen_past_the_deadline.py`.

**Cost.** A client that leaves for its own reasons in that second is not billed either.
