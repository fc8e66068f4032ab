# Our client had a call with several prompts billed twice

**Status:** fixed

**Found by:** a model that tested records and bills, and one that tested the clients

**How it showed.** After one broken connection, a call with eight prompts was billed as 16 requests.

**Cause.** The client repeated such a call, but gave it no call key.

**Fix.** Every call that makes a reply carries one call key on all its tries, in the client and in the front, and a caller's own key wins (rule 7).

**Test.** `tests/api/test_one_bill.py`.

**Cost.** A call with several prompts that does not complete is final only after its deadline, as is any with a call key.
