# The front had a call with several prompts billed twice

**Status:** fixed

**Found by:** a model that read the code, and one that then tested its leads

**How it showed.** The stock SDK repeated the front's `503`, and both tries were billed.

**Cause.** The front gave such a call no call key, and left repeating it to the SDK.

**Fix.** Every call that makes a reply carries one call key on all its tries, in the client and in the front, and a caller's own key wins (rule 7). The front repeats the call itself, and if it gives up says `X-Should-Retry: false`.

**Test.** `tests/api/test_one_bill.py`.

**Cost.** A call with several prompts that does not complete is final only after its deadline, as is any with a call key.
