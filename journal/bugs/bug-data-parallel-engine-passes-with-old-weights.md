# A data-parallel engine passed with old weights

**Status:** fixed

**Found by:** a model that tested deployments, on vLLM

**How it showed.** New weights were copied over the old and declared. An engine that had not been restarted served under their digest.

**Cause.** With several API servers vLLM shows no start time, and the pod took the present for it.

**Fix.** Missing evidence is not agreement. The start time is read from the engine's process if that is on the pod's machine. If it stays unknown, the files can refute an engine but cannot meet a declared digest.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_a_declared_digest_needs_the_files_to_be_older_than_the_engine`.

**Cost.** With declared digests, such an engine needs `--api-server-count=1` unless its pod can see its process.
