# The front failed calls that it could repeat

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** With one of two schedulers frozen, a count of tokens got `503`.

**Cause.** No verbatim `POST` was repeated, lest it be billed twice.

**Fix.** With a call key, every call may be repeated. Only a client that resumes by itself is left to do so.

**Test.** `tests/api/test_one_bill.py`.

**Cost.** None.
