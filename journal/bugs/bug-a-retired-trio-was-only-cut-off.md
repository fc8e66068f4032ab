# A verdict can be wrong if a trio that was only cut off is retired

**Status:** given up

**Found by:** the model of the records.

**How it showed.** A resume that such a trio saved after its retirement is missing from the verdict, and nothing said so.

**Cause.** A dead trio and a cut-off one look alike, so retiring is the operator's word.

**Why no fix is possible.** The cut-off side must go on serving, and cannot hear that it was retired. The other side must
either wait for good for a trio that is really gone, or give final answers without it. Final answers never change. The model's
other case is alike: a trio that restarts with no store, an old disk and every clock set back sees just what it would have
seen at that earlier time, when it had to serve.

**Fix.** The silence is fixed. A settler that reads the completion of a request which was settled as unfinished logs its id
and counts it, and `RecordsCameTooLate` fires.

**Test.** In `tests/records/test_lost_legs.py`, `test_a_resume_counts_though_its_trio_was_retired_while_only_cut_off` is
expected to fail, and `test_a_completion_that_comes_after_another_verdict_is_reported_once` passes.
`test_a_stated_limit_is_real` in `tests/records/model/test_model.py` shows both cases.
