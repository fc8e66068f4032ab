# A second `migrate` billed old requests again

**Status:** fixed

**Found by:** a model that tested restores and migration on a live cluster.

**How it showed.** The archives dropped records between two runs, and 30 requests were billed as 60.

**Cause.** A later run appended every verdict again, and relied on the log to have the first.

**Fix.** A command checks what it claims, and can be run again. The stored progress keeps every earlier pass, and a run
leaves out what those copied. Only a batch that was in flight when a run was killed is appended again.

**Test.** `test_a_later_run_leaves_out_what_an_earlier_one_copied` in `tests/migrations/test_request_log.py`.

**What was rejected.** If the settler ignored verdicts from before the drop, it would also ignore those that the second run
writes for the first time.
