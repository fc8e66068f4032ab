# New: Charging resumes for their questions slowed a mass failover

**Status:** fixed

**Found by:** an independent tester of the fix for [long histories](bug-new-resumes-of-a-long-history-shut-out-others.md)

**How it showed.** A scheduler that held 1,200 unstreamed calls with a deadline of 35 s was killed. Only 877 to 1,065 completed at the other one, in three runs. All had before that fix.

**Cause.** Each resume with no token was charged 1 ms whenever its scheduler looked for its hit, which it does again and again. The resumes that had not yet been read waited behind that debt.

**Fix.** Only a request whose history at this scheduler is over 4 KiB pays for asking. All 1,200 then completed, in one run.

**Test.** `tests/api/test_long_histories.py::test_but_not_one_that_a_fault_has_caused`.

**Cost.** A request's first few resumes at each scheduler are not charged for asking, as in 0.2.0, unless [their client leaves them](bug-new-resumes-of-a-long-history-shut-out-others.md).
