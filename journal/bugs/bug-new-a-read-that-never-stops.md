# New: A look-up on a damaged page could hang for ever

**Status:** fixed

**Found by:** a developer, when a test of unreadable messages hung

**How it showed.** On a busy machine, a read of a page with an unreadable message went on for over ten minutes, though it had one second.

**Cause.** Such a read tries again until its caller cancels it. nats-py, and `wait_for` in Python 3.11, can swallow a cancellation. The read
then keeps the page's lock too.

**Fix.** Between tries it stops if it has ever been cancelled, as the other loops do.

**Test.** `tests/api/test_unreadable_messages.py::test_a_read_that_can_never_finish_stops_though_its_cancellation_was_swallowed`.

**Cost.** None known.
