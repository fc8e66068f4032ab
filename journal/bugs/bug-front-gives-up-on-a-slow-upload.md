# The front gave up on a slow upload

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** A body of 350 KB at 1 Mb/s got `503` at every try.

**Cause.** The upload's time counted as the scheduler's silence.

**Fix.** An upload that the kernel sees advance is not silence.

**Test.** `tests/api/test_front.py`.

**Cost.** None.
