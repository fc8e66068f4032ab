# A call that its engine rejected was billed

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A call got `400` (`engine_rejected`), and its whole prompt was in the totals.

**Cause.** A request is recorded when a pod grants it, and every recorded prompt was billed.

**Fix.** One function decides an outcome and its bill. Such a request is waived.

**Test.** `test_the_bill_follows_from_what_was_written_and_who_ended_it` in `tests/records/test_bills.py`.
