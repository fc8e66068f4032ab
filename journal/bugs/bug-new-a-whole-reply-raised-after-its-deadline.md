# New: An unstreamed call raised after its deadline

**Status:** fixed

**Found by:** an independent tester of the clients

**How it showed.** With one URL, a frozen scheduler and the first SYN lost, a call with a deadline of 3 s raised after 4 s. After a slow upload, the asyncio client was up to 3 s late.

**Cause.** Connecting, writing and reading were each given all the time that was left when the try began.

**Fix.** Until the status line, the TLS handshake and each read and write get only what is left when they begin. Those calls now raise just before their deadlines.

**Test.** `tests/api/test_slow_links.py::test_the_time_taken_to_connect_comes_out_of_the_wait_for_a_whole_reply`.

**Cost.** A few more function calls for each request and read.
