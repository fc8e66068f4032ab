# L5: A fleet with `stores = 1` was kept on one disk of three

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** `publish` accepted it. The fleet was on one disk, and that node could not restart.

**Cause.** `stores` set how many copies each stream had, and nothing compared it with the store.

**Fix.** Each store node states the store's size in its NATS metadata. `publish` refuses a first fleet with any other number, even with `--force`. A store of
0.2.0 says only whether it is clustered, so there only one is told from several.

A fleet that 0.2.0 published with too few keeps its number, which is also that of the request log's shards, and `publish` refuses to change it. Copies no
longer follow it. New streams get one on every node, and once all nodes are open, a node that has a stream with fewer has NATS copy it to the rest. A
node that starts does not wait for commits to a stream that only it has. A disk from before the copying counts as damaged, since its server would
confirm writes alone. If the holder restarts while the others copy, they cannot commit, so it joins once it has seen that they have nothing that it lacks.

**Test.** In `tests/cluster/test_publishing.py`, `test_a_fleet_of_one_store_is_refused_by_a_store_of_three` and
`test_a_fleet_of_one_store_that_a_store_of_three_has_already_keeps_its_shards`. In `tests/cluster/store/test_last_copies.py`,
`test_a_stream_that_was_made_with_one_copy_outlasts_a_restart_and_gets_three`, `test_the_only_holder_of_a_stream_may_restart_while_the_others_copy_it` and
`test_a_table_gets_a_copy_on_every_node_though_the_fleet_counts_one_store`. `fleet_of_one_store_on_three_nodes` exits with 0.

**Cost.** Each node of such a store now needs room for the whole request log. A client asks the store's size once for each connection.
