# L15: A second store process opened a live disk

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A second `lanternfall store` rewrote a running node's configuration, and ran a server on its files.

**Cause.** It took no lock.

**Fix.** A store node locks `DISK/lock` before it touches anything, under `up` too, and its server inherits the lock.

**Test.** `tests/cluster/store/test_last_copies.py::test_a_second_process_leaves_a_running_nodes_disk_alone`. `second_store_process_opens_live_disk`
exits with 0.

**Cost.** None known.
