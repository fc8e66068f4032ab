# The front gave up on a slow upload

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** A body of 350 KB at 1 Mb/s got `503` at every try.

**Cause.** The upload's time counted as the scheduler's silence.

**Fix.** An upload that the kernel sees advance is not silence.

**What failed.** A first try watched the transport's buffer until it was empty, and only then the kernel's. The first drains in rare bursts, so a second try took the sum. Under TLS a third buffer hides between the two, as a model that tested the fix showed. The count of bytes that the peer has acknowledged depends on no buffer.

**Test.** `tests/api/test_front.py`.

**Cost.** None.
