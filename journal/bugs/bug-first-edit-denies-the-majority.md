# A new cluster's first edit was told that the store had no majority

**Status:** fixed

**Found by:** a model that tested the commands for tenants

**How it showed.** The tenant was not added, though the store was healthy.

**Cause.** `Table.put` made the missing table, and then reported an outage.

**Fix.** Nothing was written, so it sends the write again, for up to two seconds.

**Test.** `test_writes_that_overlap_or_make_their_table_are_not_taken_for_an_outage` in
`tests/cluster/store/test_failing_nodes.py`.

**Cost.** None.
