# A frozen store node raised no alert under `up`

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** Its target stayed up, and nothing fired.

**Cause.** The supervisor serves its metrics, and they said nothing of whether it ran.

**Fix.** `lanternfall_store_up` says so, and `NodeDown` watches it.

**Test.** `test_the_metrics_of_a_frozen_node_say_that_it_is_down` in `tests/cluster/store/test_failing_nodes.py`.

**Cost.** None.
