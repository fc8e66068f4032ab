# U8: `bench` recorded options that it ignored, and figures that it never measured

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** `bench --cluster --policy dynamo` credited a baseline with a run of ours. A run with no token had a
time to first token of 0.

**Cause.** The options were written out as given, and an empty histogram's percentile was 0.

**Fix.** With `--cluster`, the four options are refused by name unless they have their defaults, and the result has the
cluster's fleet, and `unknown` for policy and sizer. Figures with nothing behind them are `null`.

**Test.** `tests/lab/loadgen/test_running_cluster.py`, and
`tests/lab/test_score.py::test_what_was_never_measured_is_not_given_as_zero`. `bench_records_what_it_did_not_do` exits
with 0.

**Cost.** Whatever reads a result must allow for `null`.
