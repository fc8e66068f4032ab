# W19: A final answer named pods that the stream had left

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A stream went from A to B and back. The last move's record was lost, and the answer said B.

**Cause.** A resume's plan was ignored if any earlier plan had the same pods, since it might come from an old event id.

**Fix.** It counts if that connection got beyond the position at which the last recorded plan began, which an old id on
a pod that the stream has left cannot.

**Test.**
`tests/api/test_true_outcomes.py::test_an_outcome_names_the_first_pods_again_only_if_the_stream_went_back_to_them`.
`final_answer_names_earlier_pods` exits with 0.

**Cost.** An answer that 0.2.0 gave wrongly in this way is corrected by the upgrade, though it was final.
