# New: A final record lost its move, since a holder logged its copies out of order

**Status:** fixed

**Found by:** the promise check, in 1 of 2,299 completions

**How it showed.** The store was frozen, and a stream's pod was killed just before its last token. The final answer had the right tokens, usage and last pods, but no earlier plan, and no `moved` in its timeline.

**Cause.** A holder only puts a copy by while it can reach the store, and logs it 2 s later. Once a write had failed, it logged the next copy at once, ahead of those. Nothing that is stored after a completion counts. That order was staged, and for the live run it is inferred.

**Fix.** The first copy that comes after such a failure has all that are held logged, oldest first.

**Test.** `tests/api/test_record_safety.py::test_a_holder_that_loses_the_store_logs_its_copies_in_the_order_that_they_came`.

**Cost.** Up to 2 s of copies are logged at once as an outage begins.
