# New: Over TLS 1.3, an upload stayed for 10 s with a dead machine

**Status:** fixed

**Found by:** an independent tester of the fix for [shared uplinks](bug-new-a-shared-uplink-passed-for-silence.md), which caused it

**How it showed.** A machine vanished during the asyncio client's upload of 900 KB on a new connection. Three calls of four missed a deadline of 8 s, though another scheduler was well.

**Cause.** Unread session tickets look like an early answer, so the client went on when its wait ran out. The socket still took pieces, and each got a new wait of 0.6 s.

**Fix.** Once a wait has run out there is no other until more has been acknowledged, so the library's own timeout ends the try. Those calls now take 1.6 s.

**Test.** `tests/api/test_slow_links.py::test_unread_tls_tickets_do_not_give_each_piece_of_a_stalled_upload_a_new_wait`.

**Cost.** The tickets still cannot be told from an answer, so such an upload is left after two waits of 0.6 s, not one.
