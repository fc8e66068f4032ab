# L5: A fleet with `stores = 1` was kept on one disk of three

**Status:** fixed

**How it showed.** `publish` accepted it. The fleet was on one disk, and that node could not restart.

**Cause.** `stores` sets how many copies each stream has, and nothing compared it with the store.

**Fix.** Each store node states the store's size in its NATS metadata, and `publish` refuses any other number, even with
`--force`. A store of 0.2.0 says only whether it is clustered, so there only one is told from several.

**Test.** `tests/cluster/test_publishing.py::test_a_fleet_of_one_store_is_refused_by_a_store_of_three`,
`tests/cluster/test_publishing.py::test_a_fleet_with_another_number_of_stores_than_the_store_has_is_refused`.
`fleet_of_one_store_on_three_nodes` now exits with 0.

**Cost.** None known. Streams that were already made with one copy are not given more.
