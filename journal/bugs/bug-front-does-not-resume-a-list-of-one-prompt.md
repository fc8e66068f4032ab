# The front did not resume a list of one prompt

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** Such a stream broke when its scheduler was killed.

**Cause.** The front looked at how the list began, and not at its length.

**Fix.** It counts the prompts.

**Test.** `tests/api/test_one_bill.py`.

**Cost.** None.
