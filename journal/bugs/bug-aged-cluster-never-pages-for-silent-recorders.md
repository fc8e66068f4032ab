# A restarted settler could export no lag

**Status:** fixed

**Found by:** a model that tested the operator's procedures.

**How it showed.** With an old gap in the marks and a silent trio, a new settler exported no `marks_lag_seconds`, or the age
of that gap.

**Cause.** The lag was measured from the end of unbroken coverage.

**Fix.** It is measured from how far each trio has got, as `lanternfall recorders` does.

**Test.** `test_a_new_settler_knows_how_far_a_silent_trio_is_behind_though_its_past_has_a_gap` in
`tests/records/test_settler.py`.
