# A recount tried every file in cold storage

**Status:** fixed

**Found by:** a model's review of a test, which had gained a checkpoint and so no longer led to a recount.

**How it showed.** A restore gives up on a log's older files after 100 unreadable ones in a row. If it then counted usage again, it asked the bucket for all of them.

**Cause.** The recount reads from the oldest file on, and had no such limit.

**Fix.** It leaves out the files that the restore gave up. If it meets 100 unreadable files in a row itself, it finds where cold storage begins, from the newest file back, and goes on from there. Exports list a hole for what it passed over.

**What was rejected.** Bisection would try fewer files, but one corrupt file would make it pass over sound ones.

**Cost.** In the second case the readable files are read once more.

**Tests.** `test_files_in_cold_storage_are_not_all_tried`, and `test_a_recount_tries_few_files_in_cold_storage_and_counts_all_that_follow`, in `tests/cluster/store/archive/`.
