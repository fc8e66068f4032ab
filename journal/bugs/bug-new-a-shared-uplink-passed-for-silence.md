# New: A slow or shared uplink passed for a scheduler's silence

**Status:** given up, for small bodies

**Found by:** an independent tester of the clients, and of the fix for [slow uploads](bug-new-slow-uploads-used-up-the-timeout.md)

**How it showed.** At 5 Mb/s, with prompts of 222 KB, the asyncio client lost 47 of 100 accepted streams after one scheduler was killed. With no fault it failed
about half of 40 calls, and with `timeout=10` the blocking client failed 17. They sent about four times their bytes. The stock SDK completed all 40.

**Cause.** The wait of 0.6 s for a sign of life also timed each write, which under asyncio was the whole body. Sending it in pieces was not enough (34 of 100 were
still lost): on a shared link a socket that is draining has no room for longer than that, and the wait for an answer began with the body still in the kernel.
Uploads that were cut off began again and filled the link, which then lost probes. All that time counted towards giving up.

**Fix.** Both clients send a body of over 8 KiB in pieces, and judge it by the bytes that the other machine has acknowledged. The wait for an answer begins when all have been.
An upload that stalls is left as soon as before if its peer's window is shut, as a frozen scheduler's is, or if that machine takes no other upload either. Otherwise it has 10 s more. Over TLS 1.3 it can take [one wait more](bug-new-tls-tickets-passed-for-an-answer.md).
While slow uploads make progress, the time does not count towards giving up, and lost probes do not end a call. The deadline still does.
All 100 streams now complete, and so do the 40 calls, in the stock SDK's time and with 1.1 times their bytes.

Where the kernel shows nothing, a try with a body of over 8 KiB is now kept while [its scheduler answers probes](../whose-silence.md), for up to 10 s. At first half of its deadline was kept for another try, which could only be as slow. Behind a proxy that was rejected: another scheduler may answer them, so a call at a frozen one would stay. For small bodies it was tried and undone, since a TCP balancer does the same unseen. There each try still gets twice as long as the last.

Behind a proxy, such a try is now kept for twice as long as the last large request took for each byte, while probes are answered, and for at most half of its time. The first is taken to go at 0.5 Mb/s. So an upload of 5 s is made once, and after a quick one a frozen scheduler is left as soon as before. A client's first large call can wait up to 10 s longer at a frozen one.

**Test.** `tests/api/test_slow_links.py`, and for the pieces `tests/api/test_heartbeats.py::test_the_asyncio_client_does_not_cut_off_an_upload_that_makes_progress` and the one after it.

**Cost.** The HTTP library does not show which socket a request uses, so `client/wire.py` wraps the reads and writes of each connection that its `trace` extension reports.
An upload is polled, which can delay its answer by an eighth of the time that it took, and by 50 ms at most. On a slow link a frozen scheduler is noticed only once its kernel's buffer is full.

**Known issue.** With small bodies, or behind a proxy whose link has just slowed, if the client cannot see its uploads advance, it sends slow ones several times.
