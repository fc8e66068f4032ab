# A new folder in the chart ended a model's only engine

**Status:** fixed

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** `helm upgrade` to a folder with other weights succeeded. With the fleet at `pods.max`, the old pod was deleted, and its successor was refused.

**Cause.** The chart guarded the flags of a model's identity, but not its files.

**Fix.** The same check refuses another `folder` while the model has a ready pod.

**What failed.** A first version read the pod's first init container. A model that tested it showed that an injected sidecar then blocked every upgrade. A new `modelVolume` [is compared by its files](bug-new-volume-in-the-chart-stops-serving.md).

**Test.** `tests/kubernetes/test_chart.py`, and `test_model_checks.py` beside it for the sidecar. They need `make test-kubernetes`.

**Cost.** A move of the same weights to another folder needs a new name too, since the chart cannot read them.
