# New: The first `publish` after an upgrade, or to a new store, could stop every scheduler

**Status:** fixed

**Found by:** an independent tester

**How it showed.** After the upgrade from 0.2.0, an unchanged fleet file was published from a machine whose chat template differed by a word. `publish` exited with 0, both schedulers exited at once, and an open stream was cut. So it went with another `model`, after the store had lost its disks.

**Cause.** The model was compared only with the one in the store. That of 0.2.0 has no digest of its files, and a new store has none at all.

**Fix.** In those two cases it is compared with that of each running node.

**Test.** `tests/cluster/test_publishing.py::test_a_model_that_the_store_cannot_tell_is_compared_with_that_of_the_running_nodes`.

**Cost.** In those cases one running node with other files holds up a publication until it is stopped. The refusal names it.
