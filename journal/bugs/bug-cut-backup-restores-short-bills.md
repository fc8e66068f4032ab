# A backup that was cut short restored short bills

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** All 104 requests were final after the restore, 64 were billed, and no gap was printed.

**Cause.** Some of a table's files are no state that it ever had. They held a checkpoint that was past a total in a later file.

**Fix.** The restore prints the gap. It also leaves the checkpoints out, so the settlers count the log again, and each total skips
the verdicts that it has. Going back to the last whole state instead would discard months of totals if an old file were missing.

**Test.** `test_usage_is_counted_again_if_a_checkpoint_is_past_a_total_that_is_missing` in
`tests/cluster/store/archive/test_holdings.py`.

**Cost.** After such a restore, the settlers read all the records again before they settle new ones.
