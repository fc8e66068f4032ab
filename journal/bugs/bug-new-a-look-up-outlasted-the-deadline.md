# New: The blocking client waited for DNS past its deadline

**Status:** fixed

**Found by:** an independent tester, with real processes and a name server of its own

**How it showed.** With one URL that had a name, and the network cut, calls with a deadline of 5 s raised after 10.6 to 11.3 s. With DNS answering and four silent addresses, they raised after up to 7.3 s.

**Cause.** The HTTP library connects in the caller's thread. Its look-up has no timeout, and each address gets the whole of one.

**Fix.** With under 300 s left, the name is looked up on a thread, which is waited for only until the deadline. Each address is then given no more than is left. Those calls now raise at 4.95 s.
The same was tried under gevent with real threads, and undone there: each thread left its event loop open, 1,400 descriptors after 600 calls.

There the look-up now runs under gevent's or eventlet's own `Timeout`. Any other transport is reached through the library's `trace` extension, which looks the name up just before it connects.

**Test.** `tests/api/test_client_names.py::test_the_blocking_client_does_not_wait_for_a_name_past_its_deadline`, and the next.

**Cost.** A short-lived thread for each such new connection. Through another transport, a name with several addresses is looked up a second time, with no limit, just after its server has answered.
