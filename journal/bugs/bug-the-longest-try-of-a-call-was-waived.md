# The longest try of a call was waived

**Found by** a model that tested the fix for [unfinished tries that were each billed](bug-unfinished-tries-are-each-billed.md), which caused it.

**How it showed.** A call's first try was hung up on after one token. Its second ran past the first's deadline, and was stopped after 934. The call was billed for one token.

**Cause.** A settler learned of a try only as it judged it, and it does not judge a running one before its deadline. So the first try had no rival, and was billed. Every later unfinished try was then waived, whatever its length. The campaign's check had been rewritten with that fix, and accepted any one billed try.

**Fix.** A settler notes a try as its first fact comes. A try that would carry the bill waits while another runs or can be resumed. The campaign requires that the longest try is billed. A longer try that begins later was at first billed too, and now [takes the bill by a correction](../moving-a-calls-bill.md).

**Tests.** `test_a_try_waits_for_another_that_goes_on_past_its_deadline` and `test_a_try_that_comes_after_another_was_billed_takes_its_bill_if_it_is_longer_or_completes`, in `tests/records/test_bills.py`.

**Cost.** Such a try is final only at the other's end or deadline. A settler holds an entry for each running request with a call key, up to 100,000 in a partition.

**What was rejected.** Waiving the first try at once would need no wait, but the second may turn out shorter.
