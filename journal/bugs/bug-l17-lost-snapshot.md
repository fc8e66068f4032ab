# L17: One vanished snapshot stopped the store

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The node without its snapshot went first, NATS emptied its log, and a whole node was kept out.

**Cause.** Entries that have been compacted away stay in their file for a while, and were counted.

**Fix.** The marks that delete them are honoured, so that log ranks as empty.

**Test.** `tests/cluster/store/test_disk.py::test_a_log_whose_snapshot_has_vanished_counts_as_empty`. `lost_snapshot_stops_store` exits with 0.

**Cost.** None known.
