# New: A busy event loop slowed uploads past their deadlines

**Status:** no bug in what remains

**Found by:** an independent tester of the fix for [shared uplinks](bug-new-a-shared-uplink-passed-for-silence.md), which caused it

**How it showed.** Beside a task that took 100 ms of each turn of the loop, calls of 900 KB missed a deadline of 10 s. They had taken 1.7 s.

**Cause.** Each write costs a turn, and was of 8 KiB even if the socket had room for more.

**Fix.** Each piece is as large as the socket has room for. Those calls now take 4.1 s. A larger piece could block, and on a slow link its timeout would cut off an upload that is still arriving.

What remains is speed. Any asyncio client writes only between other tasks' turns, and this one still gives the exact reply or raises by its deadline.

**Test.** `tests/api/test_slow_links.py::test_an_upload_takes_few_writes_if_its_socket_has_room`.

**Cost.** One more system call for each look at the socket.
