# W18: A scheduler that was cut off contradicted a final answer

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** After `completed`, final, a scheduler without the store said `running`, and later named other pods.

**Cause.** Without the store it answered from whatever records it could reach.

**Fix.** It does so only if they must be all: the request cannot be resumed, or every scheduler answers and still
remembers the time since it arrived. They must also add up to the same answer in whatever order the store got them: the
first fix overlooked that a completion can be stored, and final, before an earlier connection's move. Otherwise the
answer is `503`.

**Test.** `tests/api/test_true_outcomes.py::test_a_scheduler_that_is_cut_off_does_not_contradict_a_final_answer`,
`test_without_the_store_no_answer_rests_on_a_move_that_a_final_one_may_lack` and
`test_without_the_store_a_scheduler_that_has_forgotten_a_resume_does_not_rule_it_out`. `final_answer_goes_back` exits
with 0.

**Cost.** While the store is away, a resumable request gets `503` if any scheduler is silent or has restarted since, or
if it arrived over 90 s before the outage at a busy fleet. `TellOutcome` has changed.
