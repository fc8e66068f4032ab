# An adapter was served after its files were overwritten

**Status:** fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** vLLM reads an adapter's files again after it has evicted it, and the pod read them only once.

**Cause.** Only a new start of the engine led to a new digest.

**Fix.** Each health check compares the adapter's files with what was loaded. One that differs is dropped, and the cache salts change. `weights=fixed` is the operator's word, and so no bug.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_an_adapter_whose_files_are_overwritten_is_no_longer_served`.

**Cost.** One listing of each adapter's folder at each check. A change can go unseen for 2 s, or for good if the pod cannot read the files.
