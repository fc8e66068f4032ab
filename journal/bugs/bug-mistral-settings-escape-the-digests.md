# Mistral's settings escaped the digests

**Status:** fixed

**Found by:** a model that tested deployments, on vLLM

**How it showed.** Two engines with different `params.json` both served, and one prompt got two replies.

**Cause.** No digest covered that file.

**Fix.** [An identity covers all that can change a reply](../what-proves-an-engine.md). Every other file that an engine reads is a trait of its own, and a declared `config_sha256` may include `params.json`. To add it to the recorded digest would have refused every such model after an upgrade.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_each_file_that_an_engine_reads_counts`.

**Cost.** The tokenizer's files are read once more at each start.
