# U2: A reply that was resumed after it had been written was counted twice

**Status:** partly fixed

**Found by:** the outside review of 0.2.0. An independent tester of the core found what is left of it

**How it showed.** `vllm:request_success_total` was up to 29% too high, and so were the tokens and each tenant's totals.

**Cause.** Every connection that reached the end counted as a success.

**Fix.** A resume that completes first asks the request log for an earlier completion, and counts nothing if there is
one. Its tokens are counted when it ends.

At first a completion on a [merged connection](bug-a17-resume-refused-everywhere.md) took its own record for an earlier
one, and was never counted (`test_a_reply_that_completes_on_a_merged_connection_is_counted`).

Two resumes that completed together each found the other's record, so neither was counted: 35 of 2,681 replies in a calm
run with many such twins. Completions are now put in one order, and only an earlier one counts against a later
(`test_of_two_resumes_that_complete_together_one_is_counted`). Two that end at one scheduler may tie in that order, so
it asks about only one of them.

**Test.** `tests/api/test_resume.py::test_a_reply_that_is_resumed_is_counted_once`. The review's
`resumed_reply_counted_twice` now exits with 0.

**Cost.** A look-up for each resume that completes. If neither the store nor the first scheduler answers, it is counted.
Tokens that a broken connection lost before the end are still counted each time that they are written.

**Since closed.** [Resolving a resume from its records](../resolving-a-resume.md) replaced this mechanism, and removed what was left of the bug.
With a partition of 36 s, 1,620 completed requests were counted as 1,652. No fix was built. To count nothing on silence would miss most resumes after a scheduler's death, which looks the same.
To ask again until all have answered would keep a question open for each such resume, and make the metric late. `test_a_reply_whose_end_is_fetched_again_across_a_partition_is_counted_once` is expected to fail.
