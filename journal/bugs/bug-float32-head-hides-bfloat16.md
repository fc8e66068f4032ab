# An engine in bfloat16 passed for exact if its head was in float32

**Status:** fixed

**Found by:** a model that tested the plugin, on vLLM

**How it showed.** A greedy reply was continued though its caller had not chosen that, and completed with other tokens than the undisturbed one.

**Cause.** Half precision was known only by the grid of the logits, and short prompts round alike.

**Fix.** [A reply is continued only on proof](../continuing-only-on-proof.md). The plugin reports the precision from vLLM's own settings, and a pod also reads it from the flags.

**Test.** `tests/engine/vllm/test_continuing.py::test_a_greedy_reply_is_made_again_unless_its_engine_says_that_it_is_in_float32`, and `tests/real/test_every_cut.py::test_a_trial_proves_only_what_is_so`.

**Cost.** A float32 engine with an earlier plugin repeats the replies that it used to restore, until its plugin is upgraded.
