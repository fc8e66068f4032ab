# A new volume in the chart ended a model's only engine

**Status:** fixed

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** `helm upgrade` to a `modelVolume` with other weights succeeded. The old pod was deleted, and its successor was refused.

**Cause.** The chart guarded a model's folder and flags, but not its volume.

**Fix.** While a ready pod has another volume, a hook mounts both and compares each model's digests, as a pod would, before anything else changes (rule 6). Files that cannot be read are not agreement (rule 4). To refuse every new volume was simpler, but all models share one, so no release could ever have moved its files.

**Test.** `tests/providers/test_same_models.py`, and `tests/kubernetes/test_model_checks.py`, which needs `make test-kubernetes`.

**Cost.** Such an upgrade reads the weights twice, and one machine must be able to mount both volumes. Tools that use `helm template` get no check.
