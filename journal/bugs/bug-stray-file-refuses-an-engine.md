# A stray file beside the weights got every engine refused

**Status:** fixed before it was released

**Found by:** a model that tested the changes to engines' identity, on vLLM

**How it showed.** After `eval.json` was written in a model's folder, a new pod refused the running engine, and refused it again after a restart.

**Cause.** Every file counted unless its name was on a short list. Flags are a closed set that a test can list, but people put anything in a folder.

**Fix.** The remaining files count by the names that vLLM and Transformers open, and Python files count if the model names code of its own. To make such an engine only unproven would still have refused it on other hardware.

**Test.** `tests/engine/vllm/test_unlisted_settings.py::test_a_file_counts_only_if_an_engine_reads_it`.

**Cost.** A file that a later vLLM, or a model's own code, opens by another name is not compared. A stray Python file still counts beside a model with code of its own.
