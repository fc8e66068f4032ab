# New: Without the store, a final request was shown with another plan

**Status:** fixed

**Found by:** the promise check

**How it showed.** With the store frozen, 7 answers that followed a final one had another `timeline`. One, of a request with two resumes at once, also had another `reason`, `plan` and `earlier_plans`. None of them said that it was final.

**Cause.** Such an answer was made from all that the schedulers recall, including what was stored after the outcome. The check that it agrees with any final answer compared only usage, pods and transport. This is what was left of [W18](bug-w18-a-final-answer-goes-back.md).

**Fix.** Every field is compared if a final answer may have been given, and the answer is `503` if any could differ. Few resumed requests would pass that, since a timeline shows each record.
So each scheduler remembers the last 32,768 requests that it said were final (`FinalAnswers`), and says whether this may be one. It may, too, if it arrived before that memory begins,
or before a scheduler left. Under `up` a crash costs only the memory up to the last final answer, which the `CrashNote` dates: without that, `test_live.py` got `503`s. If none may have said so, there is nothing to contradict, and the check is as it was. As in W18, the schedulers are those that this one knows of.

Another tester then got `plan: null` for a reply that could not be resumed, whose acceptance its scheduler had forgotten. Answering `503` there was tried and undone:
it withholds a status and a bill that are right, which `test_without_the_store_a_failure_names_its_pods_though_its_acceptance_is_forgotten` requires.

**Test.** In `tests/api/test_true_outcomes.py`: `test_no_field_of_a_final_answer_is_another_without_the_store`, the four that follow it, and `test_nor_on_one_that_changes_only_its_reason_and_timeline`. `test_an_ending_whose_acceptance_is_forgotten_does_not_contradict_a_final_answer` is expected to fail.

**Cost.** While the store is away, most resumed requests get `503` if they have been shown as final already, or if any scheduler has started or left since they arrived. A scheduler that still has the
final answer in memory gives it. One more field in `TellOutcome`, which the wire version allows, and about 7 MB at a scheduler that answers many look-ups.

**What remained.** While the store is away, a final request that could not be resumed, and whose stream lasted over 90 s or whose scheduler has restarted, can be shown with `final: false`, `plan: null` and a shorter `timeline`, though with the same status, usage, pods and transport, so keep the final answer once you have it.

**Closed** by [the new records](../settling-from-the-log.md). A connection's end now repeats all of its plans and times, so it gives the same answer alone. A resumable request gets `503` unless its first record is still unshipped and every trio answers. A first fix asked only for a fact of the first connection, and a live run showed a cut-off region naming its own pods, three times (`tests/api/test_outcomes.py`, `tests/records/test_lookups.py`).
