# A stalled archive reported fresh uploads

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** With the archive's volume full, nothing new reached the bucket for 150 s, and `lanternfall_store_upload_age_seconds` stayed under 3.

**Cause.** The metric said when the bucket last matched the archive, however far that was behind the store.

**Fix.** Rule 4. It goes by the start of the last flush that was uploaded.

**Test.** `test_a_bucket_is_only_as_fresh_as_the_last_flush` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** A healthy node's figure rises to about a minute.
