# New: After a restore of the store, a quiet scheduler said `unknown` of a final completion

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** A scheduler that had only answered look-ups since a backup had read a request's page. The store was restored, and the request then completed elsewhere. That scheduler never found it final, and after the other's restart said `unknown`, 2 times of 2.

**Cause.** A cached page notes the last sequence number read, and a restored store uses those numbers again. The cache was emptied only if one of the scheduler's own writes was gone.

**Fix.** A page is read again from its start once there is a new connection to the store.

**Test.** `tests/api/test_true_outcomes.py::test_a_scheduler_that_only_reads_does_not_skip_what_a_restored_store_is_given`.

**Cost.** After each change of store node, the first look-up in a page reads all of it.
