# A waiver vanished after the final answer

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A cut-off scheduler described a waived request with no waiver.

**Cause.** `Lookups._without_store` answered from the facts that a recorder still held, though a verdict could exist.

**Fix.** Missing evidence is not agreement. An ended request is described without the store only if its scheduler's own trio
says that it gave the log nothing from 4 s before that end.

**Test.** `test_without_the_store_an_end_that_may_have_a_verdict_is_not_described` in `tests/records/test_bills.py`.

**Cost.** A request that ends in the first 4 s of an outage gets `503` until the store is back. A completion has `last_known`
there.
