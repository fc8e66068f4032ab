# An upgrade with `--reuse-values` failed on the new `tls` setting

**Status:** fixed

**Found by:** a model that tested the chart's fixes

**How it showed.** Helm stopped with a nil pointer.

**Cause.** That flag ignores the new chart's defaults.

**Fix.** An absent `tls` means no TLS, which is what such a release runs.

**Test.** `tests/kubernetes/test_chart.py`, which needs Kubernetes' programs.

**Cost.** None.
