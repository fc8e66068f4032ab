# Edits that overlapped were told that the store had no majority (R18)

**Status:** fixed

**Found by:** a model that tested the commands for tenants

**How it showed.** About half of four edits at once got `is_stored: false` from a healthy store.

**Cause.** NATS has a second error for a key that is being written, which `Table.put` took for an outage.

**Fix.** Nothing was written, so it sends the write again, for up to two seconds.

**Test.** `test_writes_that_overlap_or_make_their_table_are_not_taken_for_an_outage` in
`tests/cluster/store/test_failing_nodes.py`.

**Cost.** None.
