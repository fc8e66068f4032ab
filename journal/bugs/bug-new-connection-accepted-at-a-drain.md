# New: A connection accepted at a drain broke every stream's keep-alives

**Status:** fixed

**Found by:** the project's developers, in a run with faults

**How it showed.** In a run with faults, a draining scheduler kept one stream whose connection was gone. Each sweep raised an
error at it, so no other stream got keep-alives or its ending at the deadline.

**Cause.** Closing a port cancelled the tasks that were opening connections. If one had already been made, uvloop closed it
without telling its protocol. The tests of the ports ran on asyncio's own loop, which does tell it.

**Fix.** Those tasks are never cancelled. An unfinished TLS handshake is told to give up instead. The tests run on uvloop.

**Test.** `tests/api/test_strangers.py::test_a_connection_that_is_accepted_as_its_port_closes_is_served_or_ended`. The
review has no script.

**Cost.** None known.
