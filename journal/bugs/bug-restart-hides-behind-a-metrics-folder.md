# An engine's restart hid behind its folder of metrics

**Status:** fixed

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** With `PROMETHEUS_MULTIPROC_DIR`, an engine that restarted with other weights and another template served as proven.

**Cause.** Such an engine shows no start time, so its start is named by a sum in its metrics. That sum outlived the process.

**Fix.** Such a mark now holds only until the engine is next away, or its agent has been frozen for 8 s, which is less than vLLM takes to start. The proof on the pod's disk also names the time at which the process began.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_a_restart_is_noticed_though_the_engines_metrics_outlast_it`, and the test after it.

**Cost.** An engine with several API servers is examined in full after each absence or freeze. Format: the pod's file of proofs gains `began_s`.

**What failed.** The first fix waited for a failed call, which a pod that is frozen for the whole restart never makes. No metric of such an engine names a process.
