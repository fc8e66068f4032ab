# New: A busy event loop slowed uploads past their deadlines

**Status:** partly fixed

**Found by:** an independent tester of the fix for [shared uplinks](bug-new-a-shared-uplink-passed-for-silence.md), which caused it

**How it showed.** Beside a task that took 100 ms of each turn of the loop, calls of 900 KB missed a deadline of 10 s. They had taken 1.7 s.

**Cause.** Each write costs a turn, and was of 8 KiB even if the socket had room for more.

**Fix.** Each piece is as large as the socket has room for. Those calls now take 4.1 s. A larger piece could block, and on a slow link its timeout would cut off an upload that is still arriving.

**Test.** `tests/api/test_slow_links.py::test_an_upload_takes_few_writes_if_its_socket_has_room`.

**Cost.** One more system call for each look at the socket.

**Known issue.** The asyncio client uploads only what its socket has room for in each turn of the event loop (8 KiB where the kernel is not Linux 5.4 or later), so if other tasks make each turn take tens of milliseconds, give prompts of hundreds of KB some seconds more of deadline.
