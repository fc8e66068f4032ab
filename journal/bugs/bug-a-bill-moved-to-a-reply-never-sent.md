# A bill moved to a reply that was never sent

**Found by** a model that tested [the moving of bills](../moving-a-calls-bill.md), which brought this bug.

**How it showed.** A scheduler died with its shared memory, and clients repeated their calls. The rows were right. Corrections then took 11 of 60 received replies off the bill, and billed the tries of which no byte had been sent.

**Cause.** The first try to complete was given the bill, even if it had no receipt. A test and the campaign's checker demanded just that.

**Fix.** A waived completion that is in doubt outdoes no other completion. The checker now forbids that move.

**Test.** `test_a_first_try_with_no_receipt_takes_no_bill_from_one_that_was_sent` in `tests/records/test_bills.py`.

**Cost.** If the first try was received and only its receipt was lost, the later try stays the one that is billed, as in 0.4.0. No record tells those two cases apart.
