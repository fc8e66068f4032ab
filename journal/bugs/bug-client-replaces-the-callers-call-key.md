# Our client replaced its caller's call key

**Status:** fixed

**Found by:** a model that tested records and bills

**How it showed.** A job that ran twice with one `X-Call-Key` was billed twice.

**Cause.** The header was assigned whatever the request had.

**Fix.** Every call that makes a reply carries one call key on all its tries, in the client and in the front, and a caller's own key wins (rule 7).

**Test.** `tests/api/test_one_bill.py`.

**Cost.** None.
