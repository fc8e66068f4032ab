# New: Without the store, a final request was shown with another plan

**Status:** open

**Found by:** the promise check

**How it showed.** With the store frozen, 7 answers that followed a final one had another `timeline`. One, of a request with two resumes at once, also had another `reason`, `plan` and `earlier_plans`. None of them said that it was final.

**Cause.** Such an answer is made from all that the schedulers recall, including what was stored after the outcome. The check that it agrees with any final answer compares only usage, pods and transport. This is what is left of [W18](bug-w18-a-final-answer-goes-back.md), and was read from the code.

**Fix.** None has been tried. Left to try: compare `reason` and the plans too, which would give more `503`s.

**Test.** `tests/api/test_true_outcomes.py::test_nor_on_one_that_changes_only_its_reason_and_timeline` is expected to fail.

**Cost.** None.

**Known issue.** While the store is away, a request that is already final can be shown with `final: false` and another `reason`, `plan` or `timeline`, though with the same status, usage, pods and transport, so keep the final answer once you have it.
