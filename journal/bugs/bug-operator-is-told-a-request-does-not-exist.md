# The operator was told that a request did not exist

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A request had completed in a cut-off region, and the operator's look-up got `404`.

**Cause.** `OutcomeRoute.serve` took no facts for no request.

**Fix.** Missing evidence is not agreement. While any recorder is unaccounted for, the answer is `unknown` and names it.

**Test.** `test_the_operator_is_not_told_that_a_cut_off_request_does_not_exist` in `tests/api/test_true_outcomes.py`.
