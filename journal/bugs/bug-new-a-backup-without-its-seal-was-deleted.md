# New: A backup without its seal was deleted, or stopped a new store

**Status:** fixed

**Found by:** an independent tester of the documented operations

**How it showed.** Every disk was lost, and the store was made anew. Then the old store's `jetstream` alone was put on one node. Once its streams were deleted with nothing given back, and twice the node never opened. In one of those runs the other two took no writes.

**Cause.** Data with no seal counts as blank, so it was never compared or set aside, and NATS was started on another history's files.

**Fix.** Such data is set aside, and so given back, once the others have committed without it. If they need this node's vote, it stays, since it may hold a confirmed write.
Setting it aside then, if a peer's notes showed another history, was tried and undone: another tester had it take two honest disks that were ahead for foreign, and read a stale value. 0.2.0 sealed its disks too, so those are read as before.

**Test.** `tests/cluster/store/test_moved_data.py::test_an_earlier_stores_data_is_given_back_though_it_has_no_seal`, and
`tests/cluster/store/test_moved_data.py::test_data_with_no_seal_is_set_aside_only_if_the_store_can_do_without_it`.

**Cost.** A disk that has lost only its seal, or whose node was stopped as it founded the store, is copied again.

**Closed.** The store's id is in the data itself, so another store's data is known without its seal. No server joins the peers on unsealed data. See [founding a store once](../founding-a-store-once.md). The test is now in `tests/cluster/store/test_moved_data.py`.
