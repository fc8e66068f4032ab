# A verdict can be wrong if a trio that was only cut off is retired

**Status:** open

**Found by:** the model of the records.

**How it showed.** A resume that such a trio saved after its retirement is missing from the verdict.

**Cause.** A dead trio and a cut-off one look alike, so retiring is the operator's word.

**Fix.** None. A trio that returns lists itself again, but final answers never change, and no alert shows the contradiction.
The model's other limit, an old disk while all of a trio's clocks go back, also remains after a crash. To close it, a trio
that restarts without the store would have to refuse every resume.

**Test.** `test_a_resume_counts_though_its_trio_was_retired_while_only_cut_off` in `tests/records/test_lost_legs.py`, which
is expected to fail. `test_a_stated_limit_is_real` in `tests/records/model/test_model.py` shows both.
