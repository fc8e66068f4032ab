# A restarted scheduler could not resume a removed model's stream

**Status:** fixed

**Found by:** a model that tested the core on simulated pods

**How it showed.** The resume got `503` until its deadline.

**Cause.** Only a scheduler's memory had the removed models.

**Fix.** The published catalog keeps those of the last publication and 16 earlier ones (rule 7). A scheduler loads one when a resume first names it, since loading all would slow every start.

**Test.** `tests/api/test_models.py::test_a_removed_models_stream_is_resumed_at_a_scheduler_that_started_later`.

**Cost.** A new field in the catalog. That resume gets `503` while the tokenizer loads, and its files must still be there.
