# The front ended streams late while it connected to a silent machine

**Status:** fixed

**Found by:** a model that read the front against the promises

**How it showed.** With packets to its schedulers dropped, half of the accepted streams ended up to 1.15 s after their deadlines.

**Cause.** A connection always had 1.2 s, whatever time was left.

**Fix.** The waits for a connection and for its first byte end before the deadline.

**Test.** `tests/api/test_front.py::test_a_wait_for_a_connection_ends_by_the_deadline`.

**Cost.** None.
