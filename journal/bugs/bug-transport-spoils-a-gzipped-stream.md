# Our transport spoiled a gzipped stream

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** A streamed call with a gzipped body got `502` after its reply had completed.

**Cause.** The client could not read the body, and took the call for an unstreamed one.

**Fix.** It reads the body by its `Content-Encoding`, and never adds the delivered text to such a body.

**Test.** `tests/api/test_one_bill.py`.

**Cost.** None.
