# A reply on a path with long gaps was resumed for ever

**Status:** fixed

**Found by:** the table of calls against faults

**How it showed.** With 1.1 s between reads, the stock client completed, and ours and the front never did.

**Cause.** Each resume got its first event, which counted as a success, and then met the same gap.

**Fix.** From a reply's second silence on, each lengthens its limit four times, by 5 s at most.

**Test.** The long round trip in `tests/api/test_no_worse_than_stock.py`.

**Cost.** A reply that has met two frozen schedulers is slower to leave a third.
