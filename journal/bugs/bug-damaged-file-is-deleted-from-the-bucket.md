# A node deleted the bucket's good copy of a file that it had found damaged

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** A restore from the bucket within the next minute billed 60 of 90 requests.

**Cause.** The mirror took every file that had left the archive for one that was replaced.

**Fix.** It deletes a file only once uploaded files account for its revisions. See [what a copy holds](../what-a-copy-holds.md).

**Test.** `test_a_bucket_keeps_its_copy_of_a_file_that_the_node_has_set_aside` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** None.
