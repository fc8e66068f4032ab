# New: A leftover `vouched` opened an empty store disk

**Status:** fixed

**Found by:** an independent tester of the documented operations

**How it showed.** `vouched` was touched just after a node had opened. It was stopped, its data was moved or erased, and it opened at once, empty. If another node restarted with it, no write was taken with all three running, 2 times of 2. No record was lost.

**Cause.** The file was dropped at the start only if the disk had data, since `up` vouches for the empty disks of a new store.

**Fix.** On an empty disk only a voucher that names an era is kept, as those of `up` do.

**Test.** `tests/cluster/store/test_moved_data.py::test_a_voucher_for_data_that_has_gone_does_not_open_an_empty_disk`.

**Cost.** To vouch for an empty disk by hand, do so while its node waits, as for any other.
