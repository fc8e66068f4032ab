# A lost receipt had a call billed twice

**Status:** fixed

**Found by:** a model that read the records of the check of the promises.

**How it showed.** A try broke, and the next was read to its end. That scheduler was killed before its receipt left. Both tries
were billed.

**Cause.** A completion with no receipt claims its call only with its verdict, 30 s later. The first try was settled before then.

**Fix.** An unfinished try waits while its call has such a completion. The page of that completion stays due, and a new settler
loads the due pages before it settles an unfinished try, so the checkpoint needs no new field.

A later try that completes in those 30 s is billed, until [a correction moves the bill](../moving-a-calls-bill.md). Its verdict is due in 3 s, when the log
is the same whether the first try's ending was written or is about to be withdrawn. To waive it could leave a whole reply unbilled.

**Test.** `test_an_unfinished_try_waits_for_a_completion_that_has_no_receipt` in `tests/records/test_bills.py`. The test after it
shows that correction.

**Cost.** Such an unfinished try is final only once the completion is.
