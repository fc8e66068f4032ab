# The chart did not give a removed model its hour

**Status:** fixed

**Found by:** a model that tested real deployments (R7)

**How it showed.** Its pods were deleted as Helm returned.

**Cause.** Its PodTemplate owned them, and went with the model.

**Fix.** The budget owns the chart's pods, and lasts as long as the release.

**Test.** `tests/kubernetes/test_chart.py`, which needs `make test-kubernetes`.

**Cost.** None.
