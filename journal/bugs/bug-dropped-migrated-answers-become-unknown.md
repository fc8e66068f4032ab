# Migrated answers that were dropped became unknown

**Status:** fixed

**Found by:** a model that tested the fix for expired facts.

**How it showed.** Their look-ups said `unknown` and not final, in place of `404 request_expired`.

**Cause.** Only facts moved a settler's [horizon](bug-fresh-facts-are-taken-for-expired.md), and a migrated request has only
a verdict.

**Fix.** Verdicts move it too.

**Test.** `test_a_migrated_request_whose_verdict_was_dropped_has_expired` in `tests/records/test_expiry.py`.
