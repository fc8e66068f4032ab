# The chart could not start data-parallel engines

**Status:** fixed

**Found by:** a model that tested real deployments (R5)

**How it showed.** Helm succeeded, and the second rank died at every start.

**Cause.** The chart has one agent and one address for KV events in each pod.

**Fix.** The chart refuses the flag by name. Serving several ranks would be a new feature.

**Test.** `tests/kubernetes/test_chart.py`, which needs `make test-kubernetes`.

**Cost.** None.
