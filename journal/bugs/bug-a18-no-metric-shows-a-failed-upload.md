# A18: No metric showed a failed upload

**Status:** fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** Uploads could stop for good, and only a log said so.

**Cause.** The archiver exported nothing.

**Fix.** A node with `--archive` exports `lanternfall_store_upload_age_seconds`.

**Test.** `test_a_node_tells_how_long_ago_its_bucket_had_everything` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** None. With no bucket and no backup, the loss of every disk remains a limit, and only a mock of S3 has been tried.
