# The front gave up every connection that took over 1.2 s

**Status:** fixed

**Found by:** a model that read the code

**How it showed.** With connections that took 1.5 s, as a TLS handshake on a slow path can, a call that needed a new one lost three tries before it was allowed longer.

**Cause.** Each call began with the same limit, and learned nothing from the others.

**Fix.** A connection has twice as long as the last one to that scheduler took, within 5 s and half of the time left. Probes that timed out are given longer too.

**Test.** `tests/api/test_front.py::test_a_slow_handshake_is_not_given_up_once_one_has_taken_as_long`.

**Cost.** Until one connection has been made, calls still lose those tries, since a frozen scheduler looks the same. After a slow one, a frozen scheduler is left later.
