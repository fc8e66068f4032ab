# The longest try of a call was waived

**Found by** a model that tested the fix for [unfinished tries that were each billed](bug-unfinished-tries-are-each-billed.md), which caused it.

**How it showed.** A call's first try was hung up on after one token. Its second ran past the first's deadline, and was stopped after 934. The call was billed for one token.

**Cause.** A settler learned of a try only as it judged it, and it does not judge a running one before its deadline. So the first try had no rival, and was billed. Every later unfinished try was then waived, whatever its length. The campaign's check had been rewritten with that fix, and accepted any one billed try.

**Fix.** A settler notes a try as its first fact comes. A try that would carry the bill waits while another runs or can be resumed. The tokens of a billed unfinished try are remembered with its call, so a longer try that begins later is billed too. The campaign requires that the longest try is billed, and allows a second bill only for a longer try that began after the first's deadline. Seed 300000021 has such a try, for which no rule can give both one bill and the longest.

**Tests.** `test_a_try_waits_for_another_that_goes_on_past_its_deadline` and `test_a_try_that_comes_after_another_was_billed_is_waived_unless_it_is_longer`, in `tests/records/test_bills.py`.

**Cost.** Such a try is final only at the other's end or deadline. A settler holds an entry for each running request with a call key, up to 100,000 in a partition. A billed unfinished try takes two places among the remembered calls.

**What it leaves.** A settler forgets a call's only try when it restarts. If it restarts before and after the second try begins, both may be billed. If a rival settler that has yet to read of the longer try bills the shorter, the longer is waived, so that the call keeps one bill. Waiving the first try at once would need no wait, but the second may turn out shorter.
