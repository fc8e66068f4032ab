# New: The first `publish` after an upgrade, or to a new store, could stop every scheduler

**Status:** fixed

**Found by:** an independent tester

**How it showed.** After the upgrade from 0.2.0, an unchanged fleet file was published from a machine whose chat template differed by a word. `publish` exited with 0, both schedulers exited at once, and an open stream was cut. So it went with another `model`, after the store had lost its disks.

**Cause.** The model was compared only with the one in the store. That of 0.2.0 has no digest of its files, a restored one is out of date, and a new store has none at all.

**Fix.** Except under `up`, where the store's is always right, it is also compared with that of each node that the store lists. One that it does not list cannot be told from one that has stopped.

So a node does not stop for a model that was published with no knowledge of its settings (K34, rule 4). It keeps them and logs the conflict. It stops only once a scheduler of the other model runs, since one name would then mean two models. The next `publish` goes on from the nodes' settings. At first it went on from the store's, which gave the right model another salt, and so stopped the nodes after all.

The same holds for another version of a later model. Each greeting carries a mark of what the node means by each name, and nodes that differ refuse each other.
A greeting has room for 24 names, and those of earlier releases have none. A node that cannot rule out a peer of the other version therefore stops, as before.
A pod that had heard no publication since its start still stopped, which left its scheduler with `no_pods`. It cannot tell whether it was known, so it now waits too.
`tests/cluster/test_after_a_restore.py` shows both.

**Test.** `tests/cluster/test_publishing.py::test_a_model_that_the_store_cannot_tell_is_compared_with_that_of_the_running_nodes`. The test after it has the new store.

**Cost.** One listed node with other files holds up a publication until it has stopped. The refusal names it.

The cluster's key [no longer goes to another tenant](../one-source-of-settings.md) in this way.
