# A rollback forgot that a trio had stopped

**Status:** fixed

**Found by:** a model that tested upgrades on live clusters.

**How it showed.** After `recorders --retire NODE --stopped`, the gates went back to 0.4.0 for a minute. Once they were upgraded again, usage had an open hole over all traffic since the retirement.

**Cause.** That word was a new field of the mark, which 0.4.0 drops as it writes a checkpoint.

**Fix.** A retirement says it in `shipped_ms`, which 0.4.0 keeps, and ignores in a closing mark.

**Test.** `test_a_rollback_does_not_forget_that_a_trio_has_stopped` in `tests/records/test_usage.py`.

**Cost.** None.
