# Engines that prepared images differently passed as one model

**Status:** fixed

**Found by:** a model that tested the product against outside programs, on vLLM

**How it showed.** One engine had other `--mm-processor-kwargs`, or another `preprocessor_config.json`. Both were proven, and about half of 24 greedy chats got each one's reply.

**Cause.** The lists of flags and files that decide a reply had nothing on images.

**Fix.** [Everything about an engine is its identity, unless it is known to be harmless](../everything-but-the-harmless.md).

**Test.** `tests/engine/vllm/test_unlisted_settings.py::test_a_file_counts_only_if_an_engine_reads_it` and its neighbours.

**Cost.** Engines that differ in a setting or a file that nobody has judged are refused, even if it does no harm.
