# One crash of a data-parallel server failed a stream

**Status:** fixed

**Found by:** a model that tested deployments, on vLLM

**How it showed.** The stream went to the dying server's other rank, and ended with `engine_error`.

**Cause.** Deaths were counted by pod.

**Fix.** Pods report which start of which server they drive. A death counts once for it, and all its ranks are avoided.

**Test.** `tests/engine/vllm/test_harmful_requests.py::test_the_ranks_of_one_server_count_as_one_death`.

**Cost.** Five more bytes in a pod's report.
