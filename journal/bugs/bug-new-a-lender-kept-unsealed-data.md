# New: A node that lent its vote stalled on a backup with no seal, or deleted it

**Status:** fixed

**Found by:** `make test`, in which `test_an_earlier_stores_data_is_given_back_though_it_has_no_seal` failed once

**How it showed.** Another store's `jetstream` was put on a node that had died while two streams were being made. The node lent them its vote, and then waited for ever for its copy of the store.
Staged, by making a stream while another node is frozen, it did so again.

**Cause.** Such data [is set aside only if the others commit without the node](bug-new-a-backup-without-its-seal-was-deleted.md), and after a loan that was never asked again. Once it was, a second fault showed:
the lender's server can delete the streams that the store does not list.

**Fix.** After a loan, a node with unsealed data waits for the others to commit once more without it, and then sets the data aside. Before the loan it makes hard links to the files in `DISK/damaged-0`, from which
whatever the store lacks is given back. Nothing is taken from a node whose vote is needed.

**Test.** In `tests/cluster/store/test_moved_data.py`, `test_data_with_no_seal_is_given_back_though_its_server_deletes_it_as_it_lends`, and the case of a second commit in the test before it.

**Cost.** Such a node opens one commit later, and is copied again. On a file system with no hard links, or a disk too small for two copies, its old records can still be deleted, as that entry's known issue says.

**Closed.** No node lends its vote any more, and no server joins the peers on unsealed data. See [founding a store once](../founding-a-store-once.md). The test is now in `tests/cluster/store/test_moved_data.py`.
