# The metrics counted each connection of a request as an unfinished request

**Status:** fixed

**Found by:** a model's check of the promises

**How it showed.** One completed and one failed request, both resumed, added 26 to `lanternfall_unfinished_total`, on which a
paging alert rests.

**Cause.** Only completions were claimed at the request's first scheduler. Every other ending was counted where it happened.

**Fix.** Failures are claimed too, and one counts only if nothing ended the request before. A hang-up of a resumable request
ends only a connection, so the first scheduler counts it if no resume has ended the request by its deadline.

**Test.** `tests/api/test_counted_once.py`.

**Cost.** A hang-up of a resumable request shows only after its deadline, and not at all if that scheduler stops first.
`ClaimCompletion` has one more field. A request that fails on one connection and then completes on another is in both
counters.
