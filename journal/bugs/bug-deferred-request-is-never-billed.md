# A deferred request was never billed

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A `flex` request waited while the archive dropped the records of its arrival. It completed, and was never
final.

**Cause.** Expiry went by a request's arrival, but its records begin when it is accepted.

**Fix.** Expiry goes by `Fact.begun_ms`, which is the acceptance.

**Test.** `test_a_request_that_began_after_all_that_was_dropped_is_billed` in `tests/records/test_expiry.py`.
