# L5: A fleet with `stores = 1` was kept on one disk of three

**Status:** partly fixed

**How it showed.** `publish` accepted it. The fleet was on one disk, and that node could not restart.

**Cause.** `stores` sets how many copies each stream has, and nothing compared it with the store.

**Fix.** Each store node states the store's size in its NATS metadata, and `publish` refuses any other number, even with
`--force`. A store of 0.2.0 says only whether it is clustered, so there only one is told from several.

Streams that 0.2.0 already made with one copy are not repaired. More copies would not be enough: `stores` is also the
number of the request log's shards, so its records would have to be moved too. That has not been tried.

**Test.** `tests/cluster/test_publishing.py::test_a_fleet_of_one_store_is_refused_by_a_store_of_three`,
`tests/cluster/test_publishing.py::test_a_fleet_with_another_number_of_stores_than_the_store_has_is_refused`.
`fleet_of_one_store_on_three_nodes` now exits with 0. What is left:
`tests/cluster/store/test_last_copies.py::test_a_table_that_was_made_with_one_copy_gets_three`.

**Cost.** None known.

**Known issue.** If you published `stores = 1` to a store of three nodes with 0.2.0, its data stays on one disk and that
node may not come back from a restart, so move to a new store with `stores = 3`.
