# The chart had no upgrade for a pool with a flag of its own

**Status:** fixed before it was released

**Found by:** a model that tested the changes to engines' identity, on a Kubernetes control plane

**How it showed.** One of two pools had `--load-format=runai_streamer`, which 0.4.0 allowed. The upgrade was refused whether the flag was kept, moved to `engine.args` or dropped.

**Cause.** The new settings had to equal those of every running engine, and those differed.

**Fix.** They must equal those of any one running engine of the model.

**Test.** `tests/kubernetes/test_values.py::test_pools_that_differ_in_a_flag_may_agree_on_that_of_any_running_engine`.

**Cost.** Such a flag must still be moved or dropped, also where a pod takes its value for the default.
