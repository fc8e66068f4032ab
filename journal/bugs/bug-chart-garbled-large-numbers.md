# The chart turned large numbers into floats

**Status:** fixed

**Found by:** a model that tested the chart

**How it showed.** `--max-model-len 1048576` reached the engine as `1.048576e+06`.

**Cause.** Helm reads every number as a float, and prints it with an exponent from a million.

**Fix.** The chart writes the numbers in an engine's `args` and `env` as JSON does, before anything reads them.

**Test.** `tests/kubernetes/test_large_numbers.py`.

**Cost.** None.
