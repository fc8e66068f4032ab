# New: Data that was set aside on every disk was not given back under `up`

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** With `up` stopped, each store disk's data was moved to `damaged-1`, as the docs say. The store came back empty, and 40 of 40 final answers were `unknown`.

**Cause.** `up` took the disks for new, and vouched for them. A node that was vouched for gave nothing back until its next start.

**Fix.** A disk with data that is set aside is not new. If an operator vouches for one, its keeper gives that back once the node has caught up.

**Test.** `tests/cluster/store/test_disk.py::test_a_disk_whose_data_has_been_set_aside_is_not_new`, and in `tests/cluster/store/test_last_copies.py`
`test_a_node_that_is_vouched_for_still_gives_back_what_was_set_aside`. The tester's script exits with 0.

**Cost.** None.
