# A stream with several prompts broke with its scheduler (A31)

**Status:** fixed

**Found by:** a model that read the manual

**How it showed.** The front dropped the connection, and the client raised an error that blamed a proxy. The front did not resume a gzipped request either.

**Cause.** Such a stream has no event ids, and the front did not read a compressed body.

**Fix.** Both send the call again under its key, and pass on only what follows an exact repeat of each choice (`client/repeats.py`). An id for 128 replies would not fit in a header. To split the call at the client would have ended its admission as one. A stock client with no front, or one whose front dies, holds a connection to a dead process, which nothing can continue.

**Test.** `tests/api/test_one_bill.py` and `tests/api/test_repeats.py`.

**Cost.** The replies are made twice, and the first tries are waived from the tenant's credit. An engine that does not repeat itself gives `resume_mismatch`. The front parses each body whole.
