# The trial of seeds passed by luck

**Status:** fixed

**Found by:** a model that tested the plugin, on vLLM

**How it showed.** With `--use-fp64-gumbel`, a seeded reply was continued with other random numbers, and differed from the undisturbed one.

**Cause.** The trial passed if 4 tokens agreed in any of 6 tries, and its penalty made tokens repeat. 9 of 40 tries agreed by luck.

**Fix.** [A reply is continued only on proof](../continuing-only-on-proof.md). A try counts only if the ranks of its tokens make luck less likely than one in six million.

**Test.** `tests/engine/vllm/test_continuing.py::test_no_trial_of_seeds_passes_by_luck_however_sure_the_model_is`, and `tests/real/test_every_cut.py::test_a_trial_proves_only_what_is_so`.

**Cost.** An examination of an engine with the plugin takes about 25 more decode steps.
